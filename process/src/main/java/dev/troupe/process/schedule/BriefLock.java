package dev.troupe.process.schedule;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * A lock without a queue, for sections that never block. Not reentrant.
 *
 * <p>The JDK's locks wake their first waiter only. If that is a virtual thread and every carrier is
 * busy, those behind it wait on a free lock, and the network's thread must never be among them.
 * Here each waiter tries again by itself.
 *
 * <p>A thread that takes the lock again and again would keep such a waiter out for seconds. So a
 * platform thread that has waited for about a millisecond is <i>overdue</i>, and all others let it
 * go first. A virtual thread never is unless it is pinned, since they might then wait for one that
 * has no carrier.
 */
public final class BriefLock {
  private static final int SPINS = 200;
  private static final int PAUSES_PER_SPIN = 8;
  private static final long NAP_NANOS = 50_000;

  private static final int NAPS_UNTIL_OVERDUE = 10;
  private static final AtomicIntegerFieldUpdater<BriefLock> OVERDUE =
      AtomicIntegerFieldUpdater.newUpdater(BriefLock.class, "overdue");

  private final AtomicBoolean held = new AtomicBoolean();
  private volatile int overdue;

  /** Waits until the lock is free, and takes it. */
  public void lock() {
    if (hasOverdueWaiter() || !tryLock()) {
      Worker worker = Worker.current();
      if (worker != null) {
        worker.setAtBriefLock(true);
      }
      try {
        awaitAndLock();
      } finally {
        if (worker != null) {
          worker.setAtBriefLock(false);
        }
      }
    }
  }

  private void awaitAndLock() {
    for (int tries = 0; hasOverdueWaiter() || !tryLock(); tries++) {
      if (tries == SPINS + NAPS_UNTIL_OVERDUE && OwnThreads.isCallerIndependent()) {
        lockFirst();
        return;
      }
      pause(tries);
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

  boolean hasOverdueWaiter() {
    return overdue > 0;
  }

  private void lockFirst() {
    OVERDUE.incrementAndGet(this);
    try {
      for (int tries = 0; !tryLock(); tries++) {
        pause(tries);
      }
    } finally {
      OVERDUE.decrementAndGet(this);
    }
  }

  private boolean tryLock() {
    return !held.get() && held.compareAndSet(false, true);
  }

  private static void pause(int tries) {
    if (tries < SPINS) {
      for (int pause = 0; pause < PAUSES_PER_SPIN; pause++) {
        Thread.onSpinWait();
      }
    } else {
      LockSupport.parkNanos(NAP_NANOS);
    }
  }
}
