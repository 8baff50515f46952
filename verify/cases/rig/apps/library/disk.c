/* Disk faults for one node. While the file DISK_FAULT exists, it holds "MODE PERCENT PART": calls on files of the node's
   data folder whose path has PART fail that often. Modes: s, a sync fails; w, half of a write is made, and the next
   fails; f, the disk is full; r, a read fails; h, a sync hangs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int hit(int fd, char mode) {
  char *control = getenv("DISK_FAULT"), text[200] = "", path[600] = "", link[40], part[100], m; int percent, was = errno;
  int f = control ? open(control, O_RDONLY) : -1; errno = was;
  if (f < 0) return 0;
  int n = read(f, text, 199); close(f);
  if (n < 1 || sscanf(text, "%c %d %99s", &m, &percent, part) < 3 || m != mode) return 0;
  sprintf(link, "/proc/self/fd/%d", fd);
  return readlink(link, path, 599) > 0 && strstr(path, "/data/") && strstr(path, part) && random() % 100 < percent;
}
#define REAL(f) static __typeof__(f) *real; if (!real) real = dlsym(RTLD_NEXT, #f)
#define SYNC(f) int f(int fd) { REAL(f); while (hit(fd, 'h')) usleep(50000); if (hit(fd, 's')) { errno = EIO; return -1; } return real(fd); }
SYNC(fsync) SYNC(fdatasync)
ssize_t write(int fd, const void *b, size_t n) {
  REAL(write); static __thread int torn = -1;
  if (fd == torn) { torn = -1; errno = EIO; return -1; }
  if (fd > 2 && n > 8 && hit(fd, 'w')) { torn = fd; return real(fd, b, n / 2); }
  if (fd > 2 && n > 16 && hit(fd, 'f')) { errno = ENOSPC; return -1; }
  return real(fd, b, n);
}
#define READ(f) ssize_t f(int fd, void *b, size_t n, off_t at) { REAL(f); if (hit(fd, 'r')) { errno = EIO; return -1; } return real(fd, b, n, at); }
READ(pread) READ(pread64)
