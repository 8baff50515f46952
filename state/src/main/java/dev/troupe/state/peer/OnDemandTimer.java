package dev.troupe.state.peer;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;

/** A timer that runs only while there is something to wait for. */
public final class OnDemandTimer {
  private final Host<?> host;
  private final Duration delay;
  private final Runnable task;
  private boolean isSet;

  /** The task sets the alarm again if it is to be repeated. */
  public OnDemandTimer(Host<?> host, Duration delay, Runnable task) {
    this.host = host;
    this.delay = delay;
    this.task = task;
  }

  /** Has the task run within the delay. */
  public void set() {
    if (!isSet) {
      isSet = true;
      host.schedule(
          delay,
          () -> {
            isSet = false;
            task.run();
          });
    }
  }
}
