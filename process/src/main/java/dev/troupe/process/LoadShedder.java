package dev.troupe.process;

import java.time.Duration;

/**
 * Refuses requests where they enter a node, once they wait too long for their processes. A hiccup
 * does not trip it: <em>every</em> request must have waited over 20 ms, for half a second. Then
 * late ones are refused until none has come for as long. One that has waited a second is always
 * refused.
 *
 * <p>All processes that take such requests share one. It takes no lock: a race misjudges a few.
 * Times are by {@link Processes#nanoTime}.
 */
public final class LoadShedder {
  private static final long LATE = Duration.ofMillis(20).toNanos();
  private static final long A_WHILE = Duration.ofMillis(500).toNanos();
  private static final long STALE = Duration.ofSeconds(1).toNanos();

  /** On a quiet node, two late requests far apart prove nothing. */
  private static final int EVIDENCE = 100;

  private volatile int lateInARow;
  private volatile long lateSince;
  private volatile boolean shedding;
  private volatile long lastRefusal;

  /** One that refuses nothing so far. */
  public LoadShedder() {}

  /** Whether the node is overloaded, so that work which can wait should. */
  public boolean isShedding(long now) {
    return shedding && now - lastRefusal < A_WHILE;
  }

  /** Whether to refuse a request. Call it once for each, when its process takes it up. */
  public boolean isTooLate(long madeAt, long now) {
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
