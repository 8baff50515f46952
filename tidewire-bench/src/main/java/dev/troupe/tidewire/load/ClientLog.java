package dev.troupe.tidewire.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A file that is appended to through shared memory. That takes no system call, so it can be done
 * for every delivery, and what has been appended survives a SIGKILL. Its first eight bytes say how
 * many follow, so that another process can read it while it grows.
 */
final class ClientLog {
  private static final int HEADER = Long.BYTES;
  private static final int WINDOW = 1 << 20;
  private static final int SPINS = 1000;
  private static final long NAP_NANOS = 50_000;

  private final FileChannel file;
  private final MappedByteBuffer header;
  private final AtomicBoolean isAppending = new AtomicBoolean();
  private MappedByteBuffer window;
  private volatile long length;
  private volatile @Nullable Thread waiter;

  /** Starts a new one. It is never closed: its node ends soon afterwards. */
  ClientLog(Path path) throws IOException {
    Files.createDirectories(path.getParent());
    file =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    header = file.map(FileChannel.MapMode.READ_WRITE, 0, HEADER);
    window = file.map(FileChannel.MapMode.READ_WRITE, HEADER, WINDOW);
  }

  /** Up to {@code most} bytes of whole lines from an offset on, as far as they are there yet. */
  static ByteBuffer read(Path path, long offset, int most) throws IOException {
    if (!Files.exists(path)) {
      return ByteBuffer.allocate(0);
    }
    try (FileChannel in = FileChannel.open(path)) {
      // A header that is copied while it changes may seem too long, so take the lesser of two.
      long length = Math.min(readLength(in), readLength(in));
      ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(length - offset, 0, most));
      in.read(bytes, HEADER + offset);
      return bytes.flip().limit(bytes.limit() - bytes.limit() % Route.Line.BYTES);
    }
  }

  /** Tells a reader whether a log has grown. Once the log exists, that takes no system call. */
  static final class Growth {
    private final Path path;
    private @Nullable MappedByteBuffer header;

    Growth(Path path) {
      this.path = path;
    }

    boolean isBeyond(long offset) throws IOException {
      if (header == null && path.toFile().length() >= HEADER) {
        try (FileChannel in = FileChannel.open(path)) {
          header = in.map(FileChannel.MapMode.READ_ONLY, 0, HEADER);
        }
      }
      VarHandle.acquireFence();
      return header != null && header.getLong(0) > offset;
    }
  }

  private static long readLength(FileChannel in) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER);
    return in.read(header, 0) == HEADER ? header.getLong(0) : 0;
  }

  long length() {
    return length;
  }

  /** For one thread. */
  void awaitMoreThan(long bytes) throws InterruptedException {
    waiter = Thread.currentThread();
    while (length <= bytes) {
      LockSupport.park(this);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
    waiter = null;
  }

  /**
   * Appends up to a megabyte. A reader sees all of it or none.
   *
   * <p>Every delivery comes here. At a lock with a queue, the workers of a busy node would each
   * wait for the one before to get a core.
   */
  void append(ByteBuffer bytes) {
    for (int tries = 0; isAppending.get() || !isAppending.compareAndSet(false, true); tries++) {
      if (tries < SPINS) {
        Thread.onSpinWait();
      } else {
        LockSupport.parkNanos(NAP_NANOS);
      }
    }
    try {
      write(bytes);
    } finally {
      isAppending.set(false);
    }
    LockSupport.unpark(waiter);
  }

  private void write(ByteBuffer bytes) {
    if (window.remaining() < bytes.remaining()) {
      try {
        window = file.map(FileChannel.MapMode.READ_WRITE, HEADER + length, WINDOW);
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot save the clients' positions", e);
      }
    }
    long end = length + bytes.remaining();
    window.put(bytes);
    VarHandle.releaseFence();
    header.putLong(0, end);
    length = end;
  }
}
