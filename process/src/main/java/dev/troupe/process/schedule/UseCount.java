package dev.troupe.process.schedule;

import java.util.concurrent.atomic.AtomicInteger;

/** Frees something once: when it has been closed, and its last use has ended. */
final class UseCount {
  private static final int CLOSED = Integer.MIN_VALUE;

  /** How many are using it, and the bit {@link #CLOSED}. */
  private final AtomicInteger uses = new AtomicInteger();

  private final Runnable free;

  UseCount(Runnable free) {
    this.free = free;
  }

  /** Returns false if it is closed. Otherwise the caller must {@link #end} its use. */
  boolean begin() {
    for (int count; (count = uses.get()) >= 0; ) {
      if (uses.compareAndSet(count, count + 1)) {
        return true;
      }
    }
    return false;
  }

  void end() {
    if (uses.decrementAndGet() == CLOSED) {
      free.run();
    }
  }

  /** Lets no further use begin. The caller must be in one. */
  void close() {
    uses.updateAndGet(count -> count | CLOSED);
  }
}
