package dev.troupe.topics.submit;

import dev.troupe.process.time.LogThrottle;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts what each limit of this node refuses, and says so now and then. Thread-safe. */
public final class RefusalLog {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);

  private final LogThrottle throttle =
      new LogThrottle(Duration.ofSeconds(10), Limit.values().length);
  private final LongAdder[] counts =
      Stream.generate(LongAdder::new).limit(Limit.values().length).toArray(LongAdder[]::new);

  /** {@code where} is the topic, its entity, or this node. */
  public void add(Limit limit, Object where, long now) {
    counts[limit.ordinal()].increment();
    if (throttle.admits(limit.name(), now)) {
      LOG.info(
          "A request to {} was refused as overloaded: {}; {} in all",
          where,
          limit.text,
          countOf(limit));
    }
  }

  public long countOf(Limit limit) {
    return counts[limit.ordinal()].sum();
  }
}
