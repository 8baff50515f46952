package dev.troupe.log.store;

import java.time.Duration;

/**
 * When one stripe may seal again. While commits come and sealing keeps up, it takes a small part of
 * the time, so shards that come due together cost no post its cores or its disk. That part grows to
 * all of the time as sealing falls behind.
 */
final class SealingPace {
  /** It takes one part of so many, at the least. */
  private static final int REST = 16;

  /** A batch whose result is later than this has waited for the disk. */
  private static final long USUAL_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  /** All stripes share the disk. */
  private static final int WEIGHT_OF_THE_DISK = RowJobs.STRIPES;

  /** So that one stall of the disk does not put it off for long. */
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private long endedAt;
  private long costNanos;

  /** {@code delayNanos} is what the batch has taken beyond the work on its thread. */
  void onSealed(long now, long workNanos, long delayNanos) {
    endedAt = now;
    costNanos = workNanos + WEIGHT_OF_THE_DISK * Math.max(0, delayNanos - USUAL_DELAY_NANOS);
  }

  /** See {@link HeadMemory#pressure}. */
  long pauseNanos(long now, double pressure) {
    long rest = (long) (costNanos * (Math.pow(REST, 1 - pressure) - 1));
    return rest == 0 ? 0 : Math.max(0, endedAt + Math.min(rest, LONGEST_PAUSE_NANOS) - now);
  }
}
