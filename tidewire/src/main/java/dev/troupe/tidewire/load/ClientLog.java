package dev.troupe.tidewire.load;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A file that is appended to through shared memory. That takes no system call, so it can be done
 * for every delivery, and what has been appended survives a SIGKILL. Its first eight bytes say how
 * many follow, so that another process can read it while it grows.
 */
final class ClientLog {
  private static final int HEADER = Long.BYTES;
  private static final int WINDOW = 1 << 20;

  private final FileChannel file;
  private final MappedByteBuffer header;
  private MappedByteBuffer window;
  private long length;

  /** Starts a new one. It is never closed: its node ends soon afterwards. */
  ClientLog(Path path) throws IOException {
    Files.createDirectories(path.getParent());
    file =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    header = file.map(FileChannel.MapMode.READ_WRITE, 0, HEADER);
    window = file.map(FileChannel.MapMode.READ_WRITE, HEADER, WINDOW);
  }

  /** Up to {@code most} bytes from an offset on; none if there is no such file yet. */
  static ByteBuffer read(Path path, long offset, int most) throws IOException {
    if (!Files.exists(path) || Files.size(path) < HEADER) {
      return ByteBuffer.allocate(0);
    }
    try (RandomAccessFile in = new RandomAccessFile(path.toFile(), "r")) {
      byte[] header = new byte[HEADER];
      in.readFully(header);
      byte[] bytes = new byte[Math.clamp(ByteBuffer.wrap(header).getLong() - offset, 0, most)];
      in.seek(HEADER + offset);
      in.readFully(bytes);
      return ByteBuffer.wrap(bytes);
    }
  }

  synchronized long length() {
    return length;
  }

  /** Appends up to a megabyte. A reader sees all of it or none. */
  synchronized void append(ByteBuffer bytes) {
    if (window.remaining() < bytes.remaining()) {
      try {
        window = file.map(FileChannel.MapMode.READ_WRITE, HEADER + length, WINDOW);
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot save the clients' positions", e);
      }
    }
    length += bytes.remaining();
    window.put(bytes);
    VarHandle.releaseFence();
    header.putLong(0, length);
  }
}
