package dev.troupe.verify.faults.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * Microseconds since a run began, on the machine's monotonic clock. The wall clock is read once for
 * each history folder, so JVMs that share a folder agree exactly, and later jumps do not matter.
 */
public final class RunClock {
  /** In the unit of this clock. */
  public static final long SECOND = 1_000_000;

  private final long originNanos;

  private RunClock(long originNanos) {
    this.originNanos = originNanos;
  }

  /** The clock of a folder. If it has none yet, it gets one that counts from {@code origin}. */
  public static RunClock of(Path folder, Instant origin) {
    Path file = folder.resolve("clock");
    try {
      if (Files.notExists(file)) {
        Files.createDirectories(folder);
        long elapsed = Duration.between(origin, Instant.now()).toNanos();
        Files.writeString(file, Long.toString(System.nanoTime() - elapsed));
      }
      return new RunClock(Long.parseLong(Files.readString(file)));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The time. */
  public long now() {
    return (System.nanoTime() - originNanos) / 1_000;
  }
}
