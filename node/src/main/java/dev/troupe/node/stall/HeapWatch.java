package dev.troupe.node.stall;

import java.time.Duration;
import java.util.function.DoubleSupplier;

/**
 * Finds out that the heap stays full. The JVM throws only once a collection frees nothing at all,
 * and may do little else than collect for a minute before. Such a node keeps its clients, and
 * serves none.
 */
final class HeapWatch {
  private static final long PERIOD = Duration.ofSeconds(4).toNanos();
  private static final double FULL = 0.85;

  private final DoubleSupplier usedShare;
  private long since;
  private long collectingBefore;

  /** {@code usedShare} is the part of the heap that is in use, from 0 to 1. */
  HeapWatch(DoubleSupplier usedShare) {
    this.usedShare = usedShare;
  }

  /**
   * Whether the heap was full at every look for some seconds, and the JVM stood still to collect it
   * for most of them. Both times count from the first look.
   */
  boolean staysFull(long now, long collectingNanos) {
    boolean isFull = usedShare.getAsDouble() >= FULL;
    if (isFull && now - since < PERIOD) {
      return false;
    }
    boolean hasThrashed = isFull && 2 * (collectingNanos - collectingBefore) > now - since;
    since = now;
    collectingBefore = collectingNanos;
    return hasThrashed;
  }
}
