package dev.troupe.verify.faults.history;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes one JVM's history into a sparse, mapped file. What has been recorded is the kernel's, so a
 * kill cannot erase it, and recording takes no lock and no system call that could hide a race.
 */
public final class Recorder implements AutoCloseable {
  static final String SUFFIX = ".history";
  static final long BEAT = RunClock.SECOND / 10;
  private static final long CAPACITY = 2L << 30;

  private final RunClock clock;
  private final MemorySegment file;
  private final AtomicLong used = new AtomicLong();
  private final AtomicLong ids =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1, 1L << 30) * 10_000_000);
  private volatile boolean closed;

  /** Starts the history of the {@link Life} of this name, and its beats. */
  public Recorder(Path folder, String life, RunClock clock) {
    this.clock = clock;
    try (var channel = FileChannel.open(folder.resolve(life + SUFFIX), CREATE_NEW, READ, WRITE)) {
      file = channel.map(FileChannel.MapMode.READ_WRITE, 0, CAPACITY, Arena.ofAuto());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    record(new Fact.Beat());
    Thread.ofPlatform().daemon().name("beats").start(this::beat);
  }

  /** The time on the run's clock. */
  public long now() {
    return clock.now();
  }

  /** A positive number that nothing else in the run has. */
  public long newId() {
    return ids.incrementAndGet();
  }

  /** Adds a line. It ends in a newline only once it is whole. */
  public void record(Fact fact) {
    byte[] line = Lines.write(now(), fact).getBytes(UTF_8);
    long at = used.getAndAdd(line.length + 1);
    MemorySegment.copy(line, 0, file, JAVA_BYTE, at, line.length);
    VarHandle.releaseFence();
    file.set(JAVA_BYTE, at + line.length, (byte) '\n');
  }

  /** Stops the beats. */
  @Override
  public void close() {
    closed = true;
  }

  private void beat() {
    while (!closed) {
      LockSupport.parkNanos(BEAT * 1_000);
      record(new Fact.Beat());
    }
  }
}
