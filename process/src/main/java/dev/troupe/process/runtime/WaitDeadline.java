package dev.troupe.process.runtime;

import dev.troupe.process.schedule.TaskThread;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.time.Alarm;
import dev.troupe.process.time.Clock;

/**
 * A timeout that spans several waits. A process waits by its node's clock. Any other thread waits
 * in real time, since under a virtual clock it may be the one that moves the time.
 */
record WaitDeadline(Clock clock, boolean inProcess, long deadline) {
  static WaitDeadline of(Clock clock, long nanos) {
    boolean inProcess = TaskThread.current() != null;
    return new WaitDeadline(
        clock, inProcess, (inProcess ? clock.now() : System.nanoTime()) + nanos);
  }

  boolean isOver() {
    return left() <= 0;
  }

  /** Blocks until {@code wait} is opened or the time is up. */
  void await(Wait wait) {
    if (!inProcess) {
      wait.await(left());
    } else if (!isOver()) {
      Alarm alarm = clock.after(left(), wait::open);
      wait.await(Long.MAX_VALUE);
      alarm.cancel();
    }
  }

  /** Whether the waiter is an application's thread, which has been asked to stop waiting. */
  boolean isInterrupted() {
    return !inProcess && Thread.currentThread().isInterrupted();
  }

  long left() {
    return deadline - (inProcess ? clock.now() : System.nanoTime());
  }
}
