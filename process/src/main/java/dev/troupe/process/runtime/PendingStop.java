package dev.troupe.process.runtime;

import java.util.concurrent.atomic.AtomicReference;

/** A {@link StopRequest} as the process sees it: a notice in its mailbox, which is no activity. */
abstract sealed class PendingStop implements StopRequest permits GracefulStop, IdleStop {
  private enum State {
    OPEN,
    ACCEPTED,
    WITHDRAWN
  }

  final Process<?> process;
  volatile int workLeft = IN_MAILBOX;

  private final AtomicReference<State> state = new AtomicReference<>(State.OPEN);

  PendingStop(Process<?> process) {
    this.process = process;
  }

  /** The process has handled all that was ahead of this in its mailbox. */
  abstract void onReached() throws Exception;

  /** A handler has returned, and this is the request that the process is working towards. */
  abstract void review();

  @Override
  public final void submit() {
    process.post(Letter.notice(this));
  }

  @Override
  public final boolean withdraw() {
    return !process.isInStopHook()
        && state.compareAndExchange(State.OPEN, State.WITHDRAWN) != State.ACCEPTED;
  }

  @Override
  public final int workLeft() {
    return workLeft;
  }

  @Override
  public final boolean awaitsMail() {
    return process.turn() instanceof Turn running && running.receiving;
  }

  @Override
  public final int handled() {
    return process.handled();
  }

  @Override
  public final int workDone() {
    return process.workDone();
  }

  final boolean isWithdrawn() {
    return state.get() == State.WITHDRAWN;
  }

  /** Returns false if a {@link Stay} forbids the process to stop. Otherwise none can begin now. */
  final boolean excludeStays() {
    synchronized (process) {
      boolean isFree = !Stay.holds(process);
      process.agenda().isActingOnRequest = isFree;
      return isFree;
    }
  }

  /** The process goes on after all. */
  final void allowStays() {
    synchronized (process) {
      process.agenda().isActingOnRequest = false;
    }
  }

  /** Returns false if the request has been withdrawn. Otherwise it no longer can be. */
  final boolean accept() {
    return state.compareAndSet(State.OPEN, State.ACCEPTED);
  }
}
