package dev.troupe.cluster.stream;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that all of a node's outboxes hold, and the marks that follow from it. */
final class Budget {
  private static final long ROOMY_MARK_BYTES = 16 << 20;
  private static final long TIGHT_MARK_BYTES = 64 << 10;

  private final long peerBytes;
  private final long nodeBytes;
  private final AtomicLong held = new AtomicLong();

  Budget(StreamSettings settings) {
    peerBytes = settings.peerBudgetBytes();
    nodeBytes = settings.nodeBudgetBytes();
  }

  void take(long bytes) {
    held.addAndGet(bytes);
  }

  void release(long bytes) {
    held.addAndGet(-bytes);
  }

  long peerBytes() {
    return peerBytes;
  }

  /** The last quarter is left for what cannot wait. */
  long room() {
    return nodeBytes / 4 * 3 - held.get();
  }

  boolean isExceeded() {
    return held.get() > nodeBytes;
  }

  /** The backlog above which a lane is congested: lower once half of the node's budget is used. */
  long mark() {
    return Math.min(
        held.get() > nodeBytes / 2 ? TIGHT_MARK_BYTES : ROOMY_MARK_BYTES, peerBytes / 4);
  }
}
