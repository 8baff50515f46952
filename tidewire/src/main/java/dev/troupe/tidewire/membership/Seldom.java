package dev.troupe.tidewire.membership;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Keeps one warning from flooding the log. Thread-safe. */
public final class Seldom {
  private static final long PERIOD = Duration.ofSeconds(5).toNanos();

  private @Nullable Long lastAt;

  /** Whether to log it now. */
  public synchronized boolean admits(long now) {
    boolean isDue = lastAt == null || now - lastAt >= PERIOD;
    lastAt = isDue ? (Long) now : lastAt;
    return isDue;
  }
}
