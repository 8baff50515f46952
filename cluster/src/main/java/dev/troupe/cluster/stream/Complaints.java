package dev.troupe.cluster.stream;

import dev.troupe.process.time.LogThrottle;
import java.time.Duration;
import org.slf4j.Logger;

/**
 * Logs what others do wrong, without letting them flood the log: in a minute each reason once, and
 * at most twenty reasons. For one thread.
 */
public final class Complaints {
  private final Logger log;
  private final LogThrottle throttle = new LogThrottle(Duration.ofMinutes(1), 20);
  private long suppressed;

  /** Complains to this log, as warnings. */
  public Complaints(Logger log) {
    this.log = log;
  }

  /** Logs "{@code what}: {@code reason}", unless that reason was given lately. */
  public void add(long nanoTime, String what, String reason) {
    if (!throttle.admits(reason, nanoTime)) {
      suppressed++;
      return;
    }
    String others = suppressed == 0 ? "" : " (" + suppressed + " earlier cases were not logged)";
    suppressed = 0;
    log.warn("{}: {}{}", what, reason, others);
  }
}
