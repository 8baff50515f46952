package dev.troupe.state.peer;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;

/** A timer that runs only while there is something to wait for. */
public final class OnDemandTimer {
  private final Host<?> host;
  private final Duration delay;
  private final Runnable task;
  private boolean keepsABeat;
  private boolean isSet;

  /** The task sets the alarm again if it is to be repeated. */
  public OnDemandTimer(Host<?> host, Duration delay, Runnable task) {
    this.host = host;
    this.delay = delay;
    this.task = task;
  }

  /** One that rings at a multiple of the period, and so together with all others of that period. */
  public static OnDemandTimer onTheBeat(Host<?> host, Duration period, Runnable task) {
    var timer = new OnDemandTimer(host, period, task);
    timer.keepsABeat = true;
    return timer;
  }

  /** Has the task run within the delay. */
  public void set() {
    if (!isSet) {
      isSet = true;
      host.schedule(
          keepsABeat ? delay.minusNanos(Math.floorMod(host.nanoTime(), delay.toNanos())) : delay,
          () -> {
            isSet = false;
            task.run();
          });
    }
  }
}
