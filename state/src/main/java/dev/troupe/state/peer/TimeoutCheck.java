package dev.troupe.state.peer;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;

/**
 * A timer for a task that looks over all open requests for those that have waited too long. It runs
 * less often when it has many to look at, or a node that is behind would fall further behind for
 * looking.
 */
public final class TimeoutCheck {
  private static final long SHORTEST_PAUSE = Duration.ofMillis(20).toNanos();
  private static final long LONGEST_PAUSE = Duration.ofMillis(150).toNanos();
  private static final long PAUSE_PER_REQUEST = Duration.ofNanos(100_000).toNanos();

  private final Host<?> host;
  private final Runnable task;
  private boolean isSet;

  /** The task sets it again if it is to be repeated. */
  public TimeoutCheck(Host<?> host, Runnable task) {
    this.host = host;
    this.task = task;
  }

  /** Has the task run soon, unless it is set already. */
  public void set(int requests) {
    if (!isSet) {
      isSet = true;
      long pause = Math.clamp(requests * PAUSE_PER_REQUEST, SHORTEST_PAUSE, LONGEST_PAUSE);
      host.schedule(
          Duration.ofNanos(pause),
          () -> {
            isSet = false;
            task.run();
          });
    }
  }
}
