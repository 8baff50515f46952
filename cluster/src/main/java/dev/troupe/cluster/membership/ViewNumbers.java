package dev.troupe.cluster.membership;

import dev.troupe.cluster.view.View;
import java.time.Duration;
import java.time.Instant;

/**
 * Numbers the first view after a restart of the cluster.
 *
 * <p>If all disks were restored from a backup, nothing in the cluster remembers the views that came
 * after it. Their numbers must not be used again, since fencing tokens are made from them. Only the
 * time of day has moved on. So the number jumps to a count of quarters of a second. A leader makes
 * at most one view in that time, so the count is ahead of every view that has ever been made.
 */
final class ViewNumbers {
  private static final Instant ORIGIN = Instant.parse("2026-01-01T00:00:00Z");
  private static final Duration UNIT = Duration.ofMillis(250);

  /** A count beyond this, from the year 2085 on, would leave too few numbers to go on with. */
  private static final long HIGHEST_COUNT = (1L << View.NUMBER_BITS) / 8 * 7;

  /**
   * The least jump, for a clock that is behind. It covers the last few views, which may have been
   * lost. It is shorter than a restart takes, or a series of restarts would run ahead of the clock.
   */
  private static final long LEAP = 5;

  private ViewNumbers() {}

  static long afterRestart(long newestFound, Instant now) {
    long count = Duration.between(ORIGIN, now).dividedBy(UNIT);
    return Math.max(newestFound + LEAP, count <= HIGHEST_COUNT ? count : 0);
  }
}
