package dev.troupe.cluster.simulation;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A node's monotonic clock: it starts anywhere, and no two differ in rate by more than 1%. */
final class DriftingClock {
  private static final double WORST_ERROR = 0.00495;

  private final Timeline timeline;
  private long trueOrigin;
  private long ownOrigin;
  private double rate = 1;

  DriftingClock(Timeline timeline, RandomGenerator random) {
    this.timeline = timeline;
    trueOrigin = timeline.now();
    ownOrigin = random.nextLong(Duration.ofDays(30).toNanos());
    drift(random);
  }

  long nanoTime() {
    return ownOrigin + (long) ((timeline.now() - trueOrigin) * rate);
  }

  /** Changes the rate, mostly to one of the extremes. */
  void drift(RandomGenerator random) {
    ownOrigin = nanoTime();
    trueOrigin = timeline.now();
    rate = 1 + Math.clamp(random.nextDouble(-2, 2), -1, 1) * WORST_ERROR;
  }

  /** Runs an action once this clock has reached {@code deadline}, and never before. */
  void at(long deadline, Runnable action) {
    timeline.after(
        (long) ((deadline - nanoTime()) / rate) + 1,
        () -> {
          if (nanoTime() - deadline >= 0) {
            action.run();
          } else {
            at(deadline, action);
          }
        });
  }
}
