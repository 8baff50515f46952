package dev.troupe.state.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A small file that says how far the database beside it has been synced. RocksDB cannot tell a log
 * that was damaged or cut from one that a power cut has torn, and silently drops the rest of both.
 *
 * <p>Invariant: the mark is never ahead of what was synced, as it is written only afterwards. Nor
 * is it behind what was confirmed, as it is synced before that. So a commit is either torn and was
 * never confirmed, or its loss shows.
 */
final class Watermark implements AutoCloseable {
  static final String FILE = "SYNCED";

  private static final int BYTES = 2 * Long.BYTES;

  /** Unlike a channel, it is not closed by an interrupt. */
  private final RandomAccessFile file;

  Watermark(Path directory) throws IOException {
    file = new RandomAccessFile(directory.resolve(FILE).toFile(), "rwd");
  }

  /** RocksDB's sequence number after a commit that was synced, or 0 if none is known. */
  long get() throws IOException {
    if (file.length() < BYTES) {
      return 0;
    }
    file.seek(0);
    long sequence = file.readLong();
    return file.readLong() == ~sequence ? sequence : 0;
  }

  /** Returns once it is synced. */
  void set(long sequence) throws IOException {
    file.seek(0);
    file.write(ByteBuffer.allocate(BYTES).putLong(sequence).putLong(~sequence).array());
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException _) {
      // Each mark was synced when it was set.
    }
  }
}
