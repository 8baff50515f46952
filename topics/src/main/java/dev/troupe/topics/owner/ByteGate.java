package dev.troupe.topics.owner;

import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.TaskEngine;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Counts bytes, and lets processes wait until they are below a limit. Unlike a semaphore it waits
 * by the engine, which a kill cuts short. Thread-safe.
 */
final class ByteGate {
  private final TaskEngine engine;
  private final long limit;
  private final AtomicLong used = new AtomicLong();

  /** One for each handler that is blocked. Each that leaves wakes the next. */
  private final Queue<Wait> waiting = new ConcurrentLinkedQueue<>();

  private long lastEntry;

  ByteGate(TaskEngine engine, long limit) {
    this.engine = engine;
    this.limit = limit;
  }

  long used() {
    return used.get();
  }

  /** Counts so many more, or fewer if that is negative, without waiting. */
  void add(long bytes) {
    if (used.addAndGet(bytes) < limit && waiting.poll() instanceof Wait next) {
      next.open();
    }
  }

  /** Counts so many if it is below its limit, and returns whether it has. */
  boolean tryTake(long bytes) {
    return used.getAndUpdate(it -> it < limit ? it + bytes : it) < limit;
  }

  /**
   * Waits until it is below its limit, and then counts so many. If it throws, it has not. Whoever
   * holds the bytes must have a timeout.
   */
  void take(long bytes) {
    if (!tryTake(bytes)) {
      awaitUntil(() -> tryTake(bytes), Long.MAX_VALUE / 4);
    }
    add(0);
  }

  /**
   * The same, where the holders may be waiting for the caller. Each time nobody has got in for so
   * many nanoseconds, one gets in beyond the limit.
   */
  void takeOrOverdraw(long bytes, long patience) {
    awaitUntil(() -> tryTakeOrOverdraw(bytes, patience), patience / 4);
    add(0);
  }

  private synchronized boolean tryTakeOrOverdraw(long bytes, long patience) {
    long now = engine.clock().now();
    if (!tryTake(bytes)) {
      if (now - lastEntry < patience) {
        return false;
      }
      used.addAndGet(bytes);
    }
    lastEntry = now;
    return true;
  }

  private void awaitUntil(BooleanSupplier getsIn, long nanosBetweenTries) {
    while (!getsIn.getAsBoolean()) {
      var turn = new Wait();
      waiting.add(turn);
      boolean isAlive = false;
      try {
        if (used.get() >= limit) {
          engine.await(turn, nanosBetweenTries);
        }
        isAlive = true;
      } finally {
        if (!waiting.remove(turn) && !isAlive) {
          add(0);
        }
      }
    }
  }
}
