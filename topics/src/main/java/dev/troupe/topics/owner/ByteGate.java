package dev.troupe.topics.owner;

import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.TaskEngine;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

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

  /** Waits until it is below its limit, and then counts so many. If it throws, it has not. */
  void take(long bytes) {
    while (used.getAndUpdate(it -> it < limit ? it + bytes : it) >= limit) {
      var turn = new Wait();
      waiting.add(turn);
      boolean isAlive = false;
      try {
        if (used.get() >= limit) {
          engine.await(turn, Long.MAX_VALUE / 4); // Whoever holds the bytes has a timeout.
        }
        isAlive = true;
      } finally {
        if (!waiting.remove(turn) && !isAlive) {
          add(0);
        }
      }
    }
    add(0);
  }
}
