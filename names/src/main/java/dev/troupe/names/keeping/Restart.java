package dev.troupe.names.keeping;

import dev.troupe.names.site.Backlog;
import java.time.Duration;

/**
 * A failed process waits for its backoff, and then for its turn. A lost node can end all processes
 * of a kind at once through their links, and they must not all come back at once.
 */
final class Restart implements Phase, Backlog.Job {
  private final Ward ward;
  private final boolean repeated;
  private boolean due;

  Restart(Ward ward, boolean repeated) {
    this.ward = ward;
    this.repeated = repeated;
  }

  void startAfter(Duration backoff) {
    if (backoff.isZero()) {
      onDue();
    } else {
      ward.keeper.site.after(backoff, this::onDue);
    }
  }

  /** Somebody is waiting for the process, so it need not queue. */
  void hurry() {
    if (due) {
      ward.runIfStill(this);
    }
  }

  @Override
  public void begin(Backlog.Slot slot) {
    ward.runIfStill(this);
    slot.free();
  }

  private void onDue() {
    due = true;
    if (ward.hasWaitingSenders() || ward.succession != null) {
      hurry();
    } else if (repeated) {
      // In a long line it would fail too seldom to pass its limit, and loop for ever.
      ward.keeper.restarts.addFirst(this);
    } else {
      ward.keeper.restarts.add(this);
    }
  }
}
