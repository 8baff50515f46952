package dev.troupe.tidewire.chat;

import java.time.Duration;

/**
 * Sheds load where it enters a node, by how long each post has waited for its session.
 *
 * <p>After a hiccup posts are late for a moment, and are let in. When <em>every</em> post has been
 * late for a while, the node is overloaded, and late posts are refused until none has come for as
 * long. That keeps the queues short, and short queues keep the node fast.
 *
 * <p>All sessions share one. It takes no lock: a race misjudges one post.
 */
final class Doorman {
  private static final long LATE = Duration.ofMillis(20).toNanos();
  private static final long A_WHILE = Duration.ofMillis(500).toNanos();
  private static final long STALE = Duration.ofSeconds(1).toNanos();

  /** On a quiet node, two late posts far apart prove nothing. */
  private static final int EVIDENCE = 100;

  private volatile int lateInARow;
  private volatile long lateSince;
  private volatile boolean shedding;
  private volatile long lastRefusal;

  boolean admits(long madeAt, long now) {
    if (now - madeAt <= LATE) {
      if (lateInARow != 0) {
        lateInARow = 0;
      }
      return true;
    }
    int earlier = lateInARow;
    if (earlier == 0) {
      lateSince = now;
    }
    lateInARow = Math.min(EVIDENCE, earlier + 1);
    shedding =
        (shedding && now - lastRefusal < A_WHILE)
            || (earlier == EVIDENCE && now - lateSince > A_WHILE);
    if (shedding) {
      lastRefusal = now;
    }
    return !shedding && now - madeAt < STALE;
  }
}
