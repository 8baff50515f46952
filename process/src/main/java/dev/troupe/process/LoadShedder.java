package dev.troupe.process;

import java.time.Duration;

/**
 * Refuses requests where they enter a node, once they wait too long for their processes. A hiccup
 * does not trip it: <em>every</em> request must have waited over 20 ms, for half a second. Then
 * late ones are refused until, for as long, fewer than one in ten has been late. One that has
 * waited a second is always refused.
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

  /** A few requests that are late for reasons of their own must not keep it going. */
  private static final int ON_TIME_FOR_EACH_LATE = 9;

  private volatile int lateInARow;
  private volatile long lateSince;
  private volatile boolean shedding;
  private volatile long lastRefusal;

  /** While it is shedding, it counts the requests of each while. */
  private volatile long countedSince;

  private volatile long late;
  private volatile long onTime;

  /** One that refuses nothing so far. */
  public LoadShedder() {}

  /** Whether the node is overloaded, so that work which can wait should. */
  public boolean isShedding(long now) {
    return shedding && now - lastRefusal < A_WHILE;
  }

  /** Whether to refuse a request. Call it once for each, when its process takes it up. */
  public boolean isTooLate(long madeAt, long now) {
    if (shedding) {
      count(now - madeAt > LATE, now);
    }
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
    if (isShedding(now)) {
      lastRefusal = now;
      return true;
    }
    if (earlier == EVIDENCE && now - lateSince > A_WHILE) {
      beginCounting(now);
      lastRefusal = now;
      shedding = true;
      return true;
    }
    return now - madeAt >= STALE;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // A race loses a few.
  private void count(boolean isLate, long now) {
    if (now - countedSince >= A_WHILE) {
      shedding = late * ON_TIME_FOR_EACH_LATE >= onTime;
      beginCounting(now);
    }
    if (isLate) {
      late++;
    } else {
      onTime++;
    }
  }

  private void beginCounting(long now) {
    countedSince = now;
    late = 0;
    onTime = 0;
  }
}
