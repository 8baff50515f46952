package dev.troupe.tidewire.gateway;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs why the {@link ServerApi} turns callers away: each reason at once, and then at most every
 * ten seconds, with a count. Only its loop uses this.
 */
final class RefusalLog {
  private static final Logger LOG = LoggerFactory.getLogger(ServerApi.class);
  private static final long BETWEEN_LINES = Duration.ofSeconds(10).toNanos();

  private static final class Tally {
    long count;
    long quietUntil = System.nanoTime();
  }

  private final Map<String, Tally> tallies = new HashMap<>();

  /** The reason must be one of a few, and so quote nothing of the caller's. */
  void add(Channel caller, String reason) {
    Tally tally = tallies.computeIfAbsent(reason, _ -> new Tally());
    tally.count++;
    if (System.nanoTime() - tally.quietUntil >= 0) {
      tally.quietUntil = System.nanoTime() + BETWEEN_LINES;
      LOG.info("Refused {} with {} ({} times so far)", caller.remoteAddress(), reason, tally.count);
    }
  }
}
