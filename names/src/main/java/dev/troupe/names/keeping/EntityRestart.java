package dev.troupe.names.keeping;

import dev.troupe.names.rpc.JobBacklog;
import java.time.Duration;

/**
 * A failed process waits for its backoff, and then for its turn. A lost node can end all processes
 * of a kind at once through their links, and they must not all come back at once.
 */
final class EntityRestart implements Phase, JobBacklog.Job {
  private final Activation activation;
  private final boolean repeated;
  private boolean due;

  EntityRestart(Activation activation, boolean repeated) {
    this.activation = activation;
    this.repeated = repeated;
  }

  void startAfter(Duration backoff) {
    if (backoff.isZero()) {
      onDue();
    } else {
      activation.entityHost.rpc.after(backoff, this::onDue);
    }
  }

  /** Somebody is waiting for the process, so it need not queue. */
  void hurry() {
    if (due) {
      activation.runIfStill(this);
    }
  }

  @Override
  public void begin(JobBacklog.Slot slot) {
    activation.runIfStill(this);
    slot.free();
  }

  private void onDue() {
    due = true;
    if (activation.hasWaitingSenders() || activation.succession != null) {
      hurry();
    } else if (repeated) {
      // In a long line it would fail too seldom to pass its limit, and loop for ever.
      activation.entityHost.restarts.addFirst(this);
    } else {
      activation.entityHost.restarts.add(this);
    }
  }
}
