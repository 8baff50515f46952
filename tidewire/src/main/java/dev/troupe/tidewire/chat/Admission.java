package dev.troupe.tidewire.chat;

import java.time.Duration;

/**
 * Refuses posts that have waited too long for their session, a queue that topics cannot see. A
 * hiccup does not trip it: <em>every</em> post must have been late, for a while. Then late posts
 * are refused until none has come for as long.
 *
 * <p>All sessions of a node share one. It takes no lock: a race misjudges a few posts.
 */
final class Admission {
  private static final long LATE = Duration.ofMillis(20).toNanos();
  private static final long A_WHILE = Duration.ofMillis(500).toNanos();
  private static final long STALE = Duration.ofSeconds(1).toNanos();

  /** On a quiet node, two late posts far apart prove nothing. */
  private static final int EVIDENCE = 100;

  private volatile int lateInARow;
  private volatile long lateSince;
  private volatile boolean shedding;
  private volatile long lastRefusal;

  boolean isShedding(long now) {
    return shedding && now - lastRefusal < A_WHILE;
  }

  boolean isTooLate(long madeAt, long now) {
    if (now - madeAt <= LATE) {
      if (lateInARow != 0) {
        lateInARow = 0;
      }
      return false;
    }
    int earlier = lateInARow;
    if (earlier == 0) {
      lateSince = now;
    }
    lateInARow = Math.min(EVIDENCE, earlier + 1);
    shedding = isShedding(now) || (earlier == EVIDENCE && now - lateSince > A_WHILE);
    if (shedding) {
      lastRefusal = now;
    }
    return shedding || now - madeAt >= STALE;
  }
}
