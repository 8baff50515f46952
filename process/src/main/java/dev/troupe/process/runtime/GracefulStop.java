package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import dev.troupe.process.spi.HostingEngine;
import dev.troupe.process.spi.StopRequest;
import java.util.function.Consumer;

/**
 * Stops a process at the first moment, between two handlers, at which it has handled every message
 * that was ahead of this request, and has no {@link RemainingWork}.
 */
final class GracefulStop extends PendingStop implements StopRequest {
  private static final int NOT_REACHED = -1;

  private final Reason reason;
  private final Consumer<StopRequest> whenFinished;
  private final int ahead;
  private final int handledBefore;
  private volatile int workLeft = NOT_REACHED;
  private volatile boolean calledOff;
  private boolean hasFinished;

  /** See {@link HostingEngine#stopWhenFinished}. */
  GracefulStop(Process<?> process, Reason reason, Consumer<StopRequest> whenFinished) {
    super(process);
    this.reason = reason;
    this.whenFinished = whenFinished;
    handledBefore = process.handled();
    ahead = process.work();
  }

  @Override
  public void callOff() {
    calledOff = true;
    submit();
  }

  @Override
  public long workLeft() {
    int left = workLeft;
    return left != NOT_REACHED
        ? left
        : IN_MAILBOX + Math.max(0, ahead - (process.handled() - handledBefore));
  }

  @Override
  void onReached() {
    if (calledOff) {
      process.pendingActions().stopFinishing();
    } else {
      process.pendingActions().workTowards(this);
    }
    process.pendingActions().retryIdle();
  }

  @Override
  void review() {
    RemainingWork work = process.pendingActions().remainingWork();
    workLeft = work.count();
    if (workLeft == 0 && accept()) {
      process.pendingActions().stop(reason);
      whenFinished.accept(this);
      return;
    }
    work.startTimer();
    if (!hasFinished && isWithdrawn() && workLeft == 0 && process.backlog() == 0) {
      hasFinished = true;
      whenFinished.accept(this);
    }
  }
}
