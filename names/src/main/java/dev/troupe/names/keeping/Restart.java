package dev.troupe.names.keeping;

import java.time.Duration;

/** A failed process waits for its backoff, and then for its turn in the {@link RestartQueue}. */
final class Restart implements Phase {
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

  private void onDue() {
    due = true;
    if (ward.hasWaitingSenders()) {
      hurry();
    } else {
      ward.kind.restarts.add(() -> ward.runIfStill(this), repeated);
    }
  }
}
