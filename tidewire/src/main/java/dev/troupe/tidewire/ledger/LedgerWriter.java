package dev.troupe.tidewire.ledger;

import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Appends entries from any thread. They wait in memory for {@link #flush}, so that a busy disk does
 * not hold up sessions.
 */
public final class LedgerWriter implements Consumer<Entry>, AutoCloseable {
  private final OutputStream file;
  private final int bound;
  private final Object fileLock = new Object();
  private FastByteArrayOutputStream waiting = new FastByteArrayOutputStream();

  /** Starts a new file. Whoever adds to more than {@code bound} waiting bytes writes them out. */
  public LedgerWriter(Path path, int bound) throws IOException {
    this.file = Files.newOutputStream(path);
    this.bound = bound;
  }

  @Override
  public void accept(Entry entry) {
    boolean full;
    synchronized (this) {
      Encoding.write(entry, waiting);
      full = waiting.length > bound;
    }
    if (full) {
      flush();
    }
  }

  /** Hands all entries so far to the operating system, where a kill cannot erase them. */
  public void flush() {
    synchronized (fileLock) {
      FastByteArrayOutputStream taken;
      synchronized (this) {
        taken = waiting;
        waiting = new FastByteArrayOutputStream();
      }
      try {
        file.write(taken.array, 0, taken.length);
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot write the ledger", e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    flush();
    file.close();
  }
}
