package dev.troupe.process.time;

import java.time.Duration;

/** Virtual time, which passes only when a test says so. */
public final class ManualClock extends Clock {
  private volatile long now;

  /** Starts at 0. Many alarms share a deadline here, so one stripe numbers them all. */
  public ManualClock() {
    super(1);
  }

  @Override
  public long now() {
    return now;
  }

  /**
   * Moves from one deadline to the next until {@code duration} has passed.
   *
   * @param settle runs before each move and at the end; it waits until the effects of the alarms so
   *     far have died down, so that the alarms which they set are rung in turn
   */
  public synchronized void advance(Duration duration, Runnable settle) {
    long end = now + nanos(duration);
    settle.run();
    for (long next = nextDeadline(); next <= end; next = nextDeadline()) {
      now = Math.max(now, next);
      ringDue();
      settle.run();
    }
    now = end;
  }
}
