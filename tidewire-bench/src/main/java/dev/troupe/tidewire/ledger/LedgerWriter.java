package dev.troupe.tidewire.ledger;

import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/**
 * Appends entries from any thread, in no particular order. They wait in memory for {@link #flush},
 * so that a busy disk does not hold up sessions; nor does another thread, since each takes
 * whichever buffer is free.
 */
public final class LedgerWriter implements Consumer<Entry>, AutoCloseable {
  /** So much is appended in one system call, which no other thread's bytes can interrupt. */
  private static final int WHOLE_BYTES = 4096;

  private final OutputStream file;

  /** Small writes share it, or every worker would queue behind each one that lost its core. */
  private final ReadWriteLock writing = new ReentrantReadWriteLock();

  private final int boundOfEach;
  private volatile boolean writingThrough;

  /** It takes the place of the next one that is flushed. New ones would lengthen each pause. */
  private FastByteArrayOutputStream spare = new FastByteArrayOutputStream();

  private final Stripes stripes = new Stripes();
  private final FastByteArrayOutputStream[] buffers = new FastByteArrayOutputStream[Stripes.COUNT];

  /** Starts a new file. Whoever adds to more than {@code bound} waiting bytes writes them out. */
  public LedgerWriter(Path path, int bound) throws IOException {
    this(new FileOutputStream(Files.write(path, new byte[0]).toFile(), true), bound);
  }

  /** The same, on any thread-safe stream. */
  public LedgerWriter(OutputStream file, int bound) {
    this.file = file;
    this.boundOfEach = bound / Stripes.COUNT;
    Arrays.setAll(buffers, _ -> new FastByteArrayOutputStream());
  }

  @Override
  public void accept(Entry entry) {
    if (writingThrough) {
      FastByteArrayOutputStream bytes = new FastByteArrayOutputStream(64);
      Encoding.write(entry, bytes);
      write(bytes);
      return;
    }
    int stripe = stripes.takeAny();
    Encoding.write(entry, buffers[stripe]);
    boolean full = buffers[stripe].length > boundOfEach;
    stripes.giveBack(stripe);
    if (full) {
      flush();
    }
  }

  /** From now on each entry goes to the operating system at once, where a kill cannot erase it. */
  public void writeThrough() {
    writingThrough = true;
    flush();
  }

  /** Hands all entries so far to the operating system. */
  public synchronized void flush() {
    for (int stripe = 0; stripe < Stripes.COUNT; stripe++) {
      stripes.take(stripe);
      FastByteArrayOutputStream taken = buffers[stripe];
      boolean empty = taken.length == 0;
      buffers[stripe] = empty ? taken : spare;
      stripes.giveBack(stripe);
      if (!empty) {
        spare = taken;
        try {
          write(taken);
        } finally {
          taken.reset();
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    flush();
    file.close();
  }

  private void write(FastByteArrayOutputStream bytes) {
    Lock lock = bytes.length <= WHOLE_BYTES ? writing.readLock() : writing.writeLock();
    lock.lock();
    try {
      file.write(bytes.array, 0, bytes.length);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write the ledger", e);
    } finally {
      lock.unlock();
    }
  }
}
