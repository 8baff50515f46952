package dev.troupe.process.runtime;

import java.util.concurrent.atomic.AtomicReference;

/** A request to stop as the process sees it: a notice in its mailbox, which is no activity. */
abstract sealed class PendingStop permits GracefulStop, IdleStop {
  private enum State {
    UNSEEN,
    SEEN,
    ACCEPTED,
    WITHDRAWN
  }

  final Process<?> process;

  private final AtomicReference<State> state = new AtomicReference<>(State.UNSEEN);

  PendingStop(Process<?> process) {
    this.process = process;
  }

  /** The process has handled all that was ahead of this in its mailbox. */
  abstract void onReached() throws Exception;

  /** A handler has returned, and this is the request that the process is working towards. */
  abstract void review();

  public final void submit() {
    process.post(MailboxEntry.notice(this));
  }

  public final boolean withdraw() {
    return !process.isInStopHook() && settle(State.WITHDRAWN);
  }

  public final boolean withdrawIfUnseen() {
    return !process.isInStopHook() && state.compareAndSet(State.UNSEEN, State.WITHDRAWN);
  }

  public final boolean isAccepted() {
    return state.get() == State.ACCEPTED;
  }

  /** Returns false if the request has been withdrawn. */
  final boolean see() {
    return state.compareAndSet(State.UNSEEN, State.SEEN);
  }

  final boolean isWithdrawn() {
    return state.get() == State.WITHDRAWN;
  }

  /** Returns false if the request has been withdrawn. Otherwise it no longer can be. */
  final boolean accept() {
    return settle(State.ACCEPTED);
  }

  /** The first outcome stands. Returns whether that is this one. */
  private boolean settle(State outcome) {
    return state.updateAndGet(old -> old == State.UNSEEN || old == State.SEEN ? outcome : old)
        == outcome;
  }
}
