package dev.troupe.log.holder;

import java.time.Duration;

/**
 * How many bytes one seat may have been sent and not have answered. A fixed window would hold large
 * commits to a fraction of what the disks take, so it is what the seat has answered of late. A seat
 * therefore gets more than the least only while it works that off within a {@link #PERIOD_NANOS}.
 */
final class SeatWindow {
  static final int LEAST_BYTES = 1 << 20;

  /** A seat may have so much from all holders together, if each is as busy as this one. */
  static final int MOST_BYTES_OF_ALL = 24 << 20;

  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  private long periodBegan;
  private long answered;
  private long answeredBefore;

  SeatWindow(long now) {
    periodBegan = now;
  }

  void onAnswered(long bytes, long now) {
    if (now - periodBegan >= PERIOD_NANOS) {
      answeredBefore = now - periodBegan < 2 * PERIOD_NANOS ? answered : 0;
      answered = 0;
      periodBegan = now;
    }
    answered += bytes;
  }

  long bytes(int holders, long now) {
    long ofLate = now - periodBegan < 2 * PERIOD_NANOS ? Math.max(answered, answeredBefore) : 0;
    return Math.max(LEAST_BYTES, Math.min(ofLate, MOST_BYTES_OF_ALL / holders));
  }
}
