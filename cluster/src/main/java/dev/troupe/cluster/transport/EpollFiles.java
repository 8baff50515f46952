package dev.troupe.cluster.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the epoll file of an event loop. Neither Java nor Netty tells its number, but Linux shows
 * the arguments of the call in which a thread is waiting; see proc_pid_syscall(5).
 */
final class EpollFiles {
  private static final Logger LOG = LoggerFactory.getLogger(EpollFiles.class);
  private static final long PATIENCE_NANOS = 5_000_000_000L;
  private static final long PAUSE_NANOS = 200_000;

  /** A call's number, and a first argument that is small enough for a file. */
  private static final Pattern CALL_ON_A_FILE = Pattern.compile("[0-9]+ 0x([0-9a-f]{1,7}) ");

  private EpollFiles() {}

  /** The file for which an idle loop waits. Nothing if this system does not show it. */
  static OptionalInt awaitedBy(EventLoop loop) {
    long deadline = System.nanoTime() + PATIENCE_NANOS;
    Future<Path> calls = loop.submit(() -> Path.of("/proc/thread-self/syscall").toRealPath());
    calls.awaitUninterruptibly(PATIENCE_NANOS, NANOSECONDS);
    try {
      while (calls.isSuccess() && System.nanoTime() - deadline < 0) {
        String call = Files.readString(calls.getNow());
        Matcher words = CALL_ON_A_FILE.matcher(call);
        int file = words.lookingAt() ? Integer.parseInt(words.group(1), 16) : -1;
        // Had the call ended, its file could have been closed, and the number be another's.
        if (isEpoll(file) && call.equals(Files.readString(calls.getNow()))) {
          return OptionalInt.of(file);
        }
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    } catch (IOException failure) {
      LOG.debug("Cannot read what a thread waits for", failure);
    }
    LOG.info("Sockets keep a thread of their own, which is slower: /proc does not show its calls");
    return OptionalInt.empty();
  }

  private static boolean isEpoll(int file) throws IOException {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/" + file))
          .toString()
          .equals("anon_inode:[eventpoll]");
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
