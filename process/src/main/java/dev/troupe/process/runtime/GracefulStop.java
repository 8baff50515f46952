package dev.troupe.process.runtime;

import dev.troupe.process.Reason;

/**
 * Stops a process at the first moment, between two handlers, at which it has handled every message
 * that was ahead of this request, and has no {@link RemainingWork}.
 */
final class GracefulStop extends PendingStop {
  private final Reason reason;
  private volatile boolean calledOff;

  GracefulStop(Process<?> process, Reason reason) {
    super(process);
    this.reason = reason;
  }

  @Override
  public void callOff() {
    calledOff = true;
    submit();
  }

  @Override
  void onReached() {
    if (calledOff) {
      process.agenda().stopFinishing();
    } else {
      process.agenda().workTowards(this);
    }
    process.agenda().retryIdle();
  }

  @Override
  void review() {
    RemainingWork work = process.agenda().remainingWork();
    workLeft = work.count();
    if (workLeft == 0 && excludeStays() && accept()) {
      process.agenda().stop(reason, null);
    } else {
      allowStays();
      work.startTimer();
    }
  }
}
