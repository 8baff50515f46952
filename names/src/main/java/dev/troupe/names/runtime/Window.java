package dev.troupe.names.runtime;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How many may look for a holder at once. It grows while distance is what holds them up, and
 * shrinks when load is. It belongs to the protocol's thread, but for {@link #onQueued}.
 */
final class Window {
  private static final int SMALLEST = 256;
  private static final int USUAL = 1024;
  private static final int LARGEST = 8192;

  /** Of the wait for a worker. */
  private static final long SHORT = Duration.ofMillis(20).toNanos();

  private static final long LONG = Duration.ofMillis(200).toNanos();

  private int size = USUAL;
  private AtomicInteger free = new AtomicInteger(size);
  private volatile long lastWait;

  /** The free places of this round, to which they are also given back. */
  AtomicInteger free() {
    return free;
  }

  /** A task has waited so long for a worker. */
  void onQueued(long nanos) {
    lastWait = nanos;
  }

  /**
   * Begins a round. Those who are still looking probably wait for a silent node, and give up their
   * places, unless it is a backlog that makes them slow.
   */
  void adjust(boolean othersWait, boolean backedUp) {
    if (backedUp || lastWait > LONG) {
      size = Math.max(SMALLEST, size / 2);
    } else if (!othersWait) {
      size = USUAL;
    } else if (lastWait < SHORT) {
      size = Math.min(LARGEST, size * 2);
    }
    if (!backedUp) {
      free = new AtomicInteger(size);
    }
  }
}
