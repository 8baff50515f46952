package dev.troupe.tidewire.chat.session;

import dev.troupe.process.HeapShare;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the watches of all sessions on one node. Each takes a kilobyte, and one of the node's
 * subscriptions, and so does each user, which cannot run without. Sessions that ask at the same
 * moment may pass the bound by one each.
 */
public final class WatchBudget {
  /** Half of those subscriptions, and so an eighth of the heap. */
  static final int IN_ALL = Math.clamp(HeapShare.SUBSCRIPTIONS.bytes() / 256 / 2, 0, 1 << 30);

  /** The rest is for each session's first watches, so that greedy ones leave some for others. */
  static final int FOR_ANY = IN_ALL / 5 * 4;

  static final int FIRST_WATCHES = 10;

  private final AtomicInteger used = new AtomicInteger();

  /** Whether a session that has so many watches may have another. */
  boolean hasRoom(int held) {
    return used.get() < (held < FIRST_WATCHES ? IN_ALL : FOR_ANY);
  }

  /** Counts one watch until it has ended, which it does even if its session is killed. */
  void countUntil(CompletableFuture<?> ended) {
    used.incrementAndGet();
    var _ = ended.whenComplete((_, _) -> used.decrementAndGet());
  }
}
