package dev.troupe.topics.submit;

import dev.troupe.process.time.LogThrottle;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says now and then which limits refuse a node's requests. Thread-safe. */
public final class RefusalLog {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);

  private final LogThrottle throttle =
      new LogThrottle(Duration.ofSeconds(10), Limit.values().length);

  /** {@code where} is the topic, its entity, or this node. */
  public void add(Limit limit, Object where, long now) {
    if (throttle.admits(limit.name(), now)) {
      LOG.info("A request to {} was refused as overloaded: {}", where, limit.text);
    }
  }
}
