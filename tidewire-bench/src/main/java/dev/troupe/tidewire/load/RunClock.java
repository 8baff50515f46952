package dev.troupe.tidewire.load;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Time from the end of the warm-up. It is set by the wall clock once, and is monotonic from then.
 */
public final class RunClock {
  private static final Duration POLL = Duration.ofMillis(20);
  private static final int READINGS = 100;

  /** Until the start is known, it is always long before the warm-up. */
  private volatile long originNanos = System.nanoTime() + Duration.ofDays(1).toNanos();

  private volatile long startMillis;

  /** Sets when a warm-up of so many seconds begins. */
  public void set(Instant start, double warmup) {
    // Each reading is too late by however long the thread was held up, so take the earliest.
    long origin = Long.MAX_VALUE;
    for (int i = 0; i < READINGS; i++) {
      Instant wall = Instant.now();
      origin = Math.min(origin, System.nanoTime() + Duration.between(wall, start).toNanos());
    }
    startMillis = start.toEpochMilli();
    originNanos = origin + Math.round(warmup * 1e9);
  }

  /** Now, in seconds. */
  public double seconds() {
    return micros() / 1e6;
  }

  /** Returns at that time, or at once if it has passed. */
  public void sleepUntil(double seconds) throws InterruptedException {
    long deadline = nanoTimeAt(Math.round(seconds * 1e6));
    for (long left; (left = deadline - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  /** When the warm-up began, in Unix time. It is the same on all nodes, so it names the run. */
  long startMillis() {
    return startMillis;
  }

  long micros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  long nanoTimeAt(long micros) {
    return originNanos + micros * 1000;
  }

  /** Returns whether the condition came to hold in time. */
  static boolean await(BooleanSupplier condition, Duration timeout) throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
