/* While the file DISK_FAULT exists, each sync takes as many milliseconds longer as it says. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
static void lag(void) { char t[20] = ""; int f = open(getenv("DISK_FAULT"), O_RDONLY); if (f < 0) return; if (read(f, t, 19) > 0) usleep(1000 * atoi(t)); close(f); }
#define SYNC(f) int f(int fd) { static int (*real)(int); if (!real) real = dlsym(RTLD_NEXT, #f); lag(); return real(fd); }
SYNC(fsync) SYNC(fdatasync)
