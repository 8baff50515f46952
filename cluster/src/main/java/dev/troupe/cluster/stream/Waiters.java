package dev.troupe.cluster.stream;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The senders that wait for one lane to clear. Thread-safe. */
final class Waiters {
  private static final Logger LOG = LoggerFactory.getLogger(Waiters.class);

  /** Those who gave up waiting stay listed until the lane clears, so the list needs a bound. */
  private static final int LIMIT = 1 << 20;

  private final BooleanSupplier congested;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger count = new AtomicInteger();

  Waiters(BooleanSupplier congested) {
    this.congested = congested;
  }

  void add(Runnable task) {
    if (!congested.getAsBoolean() || count.get() >= LIMIT) {
      task.run();
      return;
    }
    Runnable entry = task::run; // Its own identity, even if one task waits twice.
    count.incrementAndGet();
    tasks.add(entry);
    // The lane may have cleared, or the stream ended, just before the task was listed.
    if (!congested.getAsBoolean() && tasks.remove(entry)) {
      count.decrementAndGet();
      task.run();
    }
  }

  /** Releases all together, so that the first to refill the lane cannot starve the others. */
  void releaseIfClear() {
    if (count.get() == 0 || congested.getAsBoolean()) {
      return;
    }
    Runnable task;
    for (int left = count.get(); left > 0 && (task = tasks.poll()) != null; left--) {
      count.decrementAndGet();
      try {
        task.run();
      } catch (RuntimeException failure) {
        LOG.error("A task that waited for a stream to clear has failed", failure);
      }
    }
  }
}
