package dev.troupe.process.supervision;

import dev.troupe.process.schedule.TaskThread;
import java.time.Duration;
import java.util.Objects;

/** How often one child has failed, in all and in a row. */
final class Failures {
  private int total;
  private int inARow;
  private int withoutAGoodPeriod;
  private boolean running;
  private long runningSince;

  void childStarted(long now) {
    running = true;
    runningSince = now;
  }

  /**
   * The child is to be restarted. Returns how often that has been so since it last ran for a whole
   * period of {@code limit}. Time that it spent waiting for its restart does not count as running.
   */
  int countRestart(long now, RestartLimit limit) {
    withoutAGoodPeriod = hasRunFor(limit.period(), now) ? 1 : withoutAGoodPeriod + 1;
    return withoutAGoodPeriod;
  }

  /** Counts a failure, and returns how long the child stays down. */
  Duration childFailed(long now, Backoff backoff) {
    inARow = hasRunFor(backoff.max(), now) ? 1 : inARow + 1;
    total++;
    running = false;
    return backoff.delay(inARow, Objects.requireNonNull(TaskThread.current()).random());
  }

  /** Whether it has been restarted more than once without a good period in between. */
  boolean isRepeating() {
    return withoutAGoodPeriod > 1;
  }

  int total() {
    return total;
  }

  private boolean hasRunFor(Duration time, long now) {
    return running && Duration.ofNanos(now - runningSince).compareTo(time) >= 0;
  }
}
