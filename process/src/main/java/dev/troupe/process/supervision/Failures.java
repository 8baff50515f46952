package dev.troupe.process.supervision;

import dev.troupe.process.schedule.TaskThread;
import java.time.Duration;
import java.util.Objects;

/** How often one child has failed, in all and in a row. */
final class Failures {
  private int total;
  private int inARow;
  private boolean running;
  private long runningSince;

  void childStarted(long now) {
    running = true;
    runningSince = now;
  }

  /** Counts a failure, and returns how long the child stays down. */
  Duration childFailed(long now, Backoff backoff) {
    boolean hadRecovered =
        running && Duration.ofNanos(now - runningSince).compareTo(backoff.max()) >= 0;
    inARow = hadRecovered ? 1 : inARow + 1;
    total++;
    running = false;
    return backoff.delay(inARow, Objects.requireNonNull(TaskThread.current()).random());
  }

  int total() {
    return total;
  }
}
