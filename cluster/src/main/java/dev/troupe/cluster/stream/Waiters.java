package dev.troupe.cluster.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The senders that wait for one lane to clear. Thread-safe; tasks run outside its lock. */
final class Waiters {
  private static final Logger LOG = LoggerFactory.getLogger(Waiters.class);

  /** Those who gave up waiting stay listed until the lane clears, so the list needs a bound. */
  private static final int LIMIT = 1 << 20;

  private final BooleanSupplier congested;
  private List<Runnable> tasks = new ArrayList<>();

  Waiters(BooleanSupplier congested) {
    this.congested = congested;
  }

  void add(Runnable task) {
    synchronized (this) {
      if (congested.getAsBoolean() && tasks.size() < LIMIT) {
        tasks.add(task);
        return;
      }
    }
    task.run();
  }

  void releaseIfClear() {
    List<Runnable> released;
    synchronized (this) {
      if (tasks.isEmpty() || congested.getAsBoolean()) {
        return;
      }
      released = tasks;
      tasks = new ArrayList<>();
    }
    for (Runnable task : released) {
      try {
        task.run();
      } catch (RuntimeException failure) {
        LOG.error("A task that waited for a stream to clear has failed", failure);
      }
    }
  }
}
