package dev.troupe.process.schedule;

import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A gate that one thread waits at, once. A worker hands on its slot first, so the wait holds up
 * nobody, and does not count as busy until the gate opens.
 */
public final class Wait {
  private enum State {
    NEW,
    WAITING,
    OPEN
  }

  private final AtomicReference<State> state = new AtomicReference<>(State.NEW);
  private final Thread thread = Thread.currentThread();
  private final @Nullable TaskThread waiter = TaskThread.current();
  private final @Nullable Worker worker = Worker.current();

  /** Lets the waiter go on. Any thread may call this, any number of times. */
  public void open() {
    if (state.compareAndExchange(State.NEW, State.OPEN) != State.WAITING) {
      return;
    }
    if (worker != null) {
      worker.scheduler.onBusy();
    }
    if (state.compareAndSet(State.WAITING, State.OPEN)) {
      unpark();
    } else if (worker != null) {
      worker.scheduler.onNotBusy();
    }
  }

  /**
   * Blocks the thread that made this until it is opened or {@code nanos} have passed. An interrupt
   * is kept for later.
   */
  public void await(long nanos) {
    await(nanos, false);
  }

  /**
   * Like {@link #await(long)}, but an interrupt ends the wait too. The thread stays interrupted.
   */
  public void awaitUnlessInterrupted(long nanos) {
    await(nanos, true);
  }

  private void await(long nanos, boolean interruptible) {
    if (state.get() == State.OPEN) {
      return;
    }
    if (worker != null) {
      worker.detach();
    }
    if (!state.compareAndSet(State.NEW, State.WAITING)) {
      return;
    }
    if (worker != null) {
      worker.scheduler.onDetachedRests();
    }
    boolean interrupted = false;
    long start = now();
    while (state.get() != State.OPEN) {
      long left = nanos - (now() - start);
      if (left > 0 && !(interruptible && interrupted)) {
        park(nanos == Long.MAX_VALUE ? nanos : left);
      } else {
        open();
      }
      interrupted |= Thread.interrupted();
    }
    if (interrupted) {
      thread.interrupt();
    }
  }

  static void parkCaller(long nanos) {
    if (nanos == Long.MAX_VALUE) {
      LockSupport.park();
    } else {
      LockSupport.parkNanos(nanos);
    }
  }

  private long now() {
    return waiter != null ? waiter.nanoTime() : System.nanoTime();
  }

  private void park(long nanos) {
    if (waiter != null) {
      waiter.park(nanos);
    } else {
      parkCaller(nanos);
    }
  }

  private void unpark() {
    if (waiter != null) {
      waiter.unpark();
    } else {
      LockSupport.unpark(thread);
    }
  }
}
