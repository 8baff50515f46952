package dev.troupe.state.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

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
    this(directory.resolve(FILE), "rwd");
  }

  private Watermark(Path path, String mode) throws IOException {
    file = new RandomAccessFile(path.toFile(), mode);
  }

  /** A copy of the mark that is not synced, and so may be behind after a power cut. */
  static Watermark copyIn(Path path) throws IOException {
    return new Watermark(path, "rw");
  }

  /** The mark in a file. One that is missing or cannot be read vouches for nothing, which is 0. */
  static long read(Path path) {
    try {
      return readIfPresent(path);
    } catch (IOException _) {
      return 0;
    }
  }

  /** The mark in a file, or 0 if there is none. */
  static long readIfPresent(Path path) throws IOException {
    if (Files.notExists(path)
        || !Files.readAttributes(path, BasicFileAttributes.class).isRegularFile()) {
      return 0;
    }
    try (var mark = new Watermark(path, "r")) {
      return mark.get();
    }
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

  /** Returns once it is synced, unless it is a copy. */
  void set(long sequence) throws IOException {
    file.seek(0);
    file.write(ByteBuffer.allocate(BYTES).putLong(sequence).putLong(~sequence).array());
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException _) {
      // Each mark that must last was synced when it was set.
    }
  }
}
