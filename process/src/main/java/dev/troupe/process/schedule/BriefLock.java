package dev.troupe.process.schedule;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * A lock without a queue, for sections that never block. Not reentrant.
 *
 * <p>The JDK's locks wake their first waiter only. If that is a virtual thread and every carrier is
 * busy, those behind it wait on a free lock, and the network's thread must never be among them.
 * Here each waiter tries again by itself.
 */
public final class BriefLock {
  private static final int SPINS = 200;
  private static final int PAUSES_PER_SPIN = 8;
  private static final long NAP_NANOS = 50_000;

  private final AtomicBoolean held = new AtomicBoolean();

  /** Waits until the lock is free, and takes it. */
  public void lock() {
    for (int tries = 0; held.get() || !held.compareAndSet(false, true); tries++) {
      if (tries < SPINS) {
        for (int pause = 0; pause < PAUSES_PER_SPIN; pause++) {
          Thread.onSpinWait();
        }
      } else {
        LockSupport.parkNanos(NAP_NANOS);
      }
    }
  }

  /** For the thread that holds it. */
  public void unlock() {
    held.setRelease(false);
  }

  /** Runs {@code section} under the lock. */
  public void run(Runnable section) {
    lock();
    try {
      section.run();
    } finally {
      unlock();
    }
  }

  /** Computes something under the lock. */
  public <T> T get(Supplier<T> section) {
    lock();
    try {
      return section.get();
    } finally {
      unlock();
    }
  }
}
