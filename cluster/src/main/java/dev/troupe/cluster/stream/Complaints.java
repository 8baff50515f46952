package dev.troupe.cluster.stream;

import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;

/**
 * Logs what others do wrong, without letting them flood the log: in a minute each reason once, and
 * at most twenty reasons. For one thread.
 */
public final class Complaints {
  private static final long PERIOD = 60_000 * Timing.MILLISECOND;
  private static final int REASONS_PER_PERIOD = 20;

  private final Logger log;
  private final Set<String> reasons = new HashSet<>();
  private long periodStart;
  private long suppressed;

  /** Complains to this log, as warnings. */
  public Complaints(Logger log) {
    this.log = log;
  }

  /** Logs "{@code what}: {@code reason}", unless that reason was given lately. */
  public void add(long nanoTime, String what, String reason) {
    if (reasons.isEmpty() || nanoTime - periodStart > PERIOD) {
      reasons.clear();
      periodStart = nanoTime;
    }
    if (reasons.size() >= REASONS_PER_PERIOD || !reasons.add(reason)) {
      suppressed++;
      return;
    }
    String others = suppressed == 0 ? "" : " (" + suppressed + " earlier cases were not logged)";
    suppressed = 0;
    log.warn("{}: {}{}", what, reason, others);
  }
}
