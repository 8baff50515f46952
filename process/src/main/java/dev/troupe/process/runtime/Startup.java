package dev.troupe.process.runtime;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells a spawner, once, how a start went. A failed start is reported here and not by a signal. */
final class Startup {
  private enum State {
    PENDING,
    /** The spawner has lost patience, so the start can only fail. */
    ABANDONED,
    DECIDED
  }

  private final Process<?> process;
  private final @Nullable ProcessMonitor monitor;
  private final Consumer<@Nullable CallFailedException> listener;
  private final AtomicReference<State> state = new AtomicReference<>(State.PENDING);

  /** {@code listener} gets null on success. It must be brief. */
  Startup(
      Process<?> process,
      @Nullable ProcessMonitor monitor,
      Consumer<@Nullable CallFailedException> listener) {
    this.process = process;
    this.monitor = monitor;
    this.listener = listener;
  }

  /** Returns false if it is too late for that. */
  boolean succeed() {
    boolean inTime = state.compareAndSet(State.PENDING, State.DECIDED);
    if (inTime) {
      listener.accept(null);
    }
    return inTime;
  }

  /**
   * Returns false if the start has just been decided. Otherwise the caller must kill the process.
   */
  boolean abandon() {
    return state.compareAndSet(State.PENDING, State.ABANDONED);
  }

  void fail(Reason reason) {
    if (state.getAndSet(State.DECIDED) == State.DECIDED) {
      return;
    }
    AnyPid<?> parent = process.parent;
    if (parent != null) {
      parent.unlinkFrom(process);
    }
    if (monitor != null) {
      monitor.cancel();
    }
    listener.accept(
        new CallFailedException(
            "The start of " + process, reason, process.isVictimOfAnotherNode()));
  }

  static <T> void complete(
      CompletableFuture<Pid<T>> started, Pid<T> pid, @Nullable CallFailedException failure) {
    if (failure == null) {
      started.complete(pid);
    } else {
      started.completeExceptionally(failure);
    }
  }
}
