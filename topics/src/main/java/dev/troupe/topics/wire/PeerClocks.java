package dev.troupe.topics.wire;

import dev.troupe.process.NodeId;
import dev.troupe.process.spi.TaskEngine;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds how long ago another node read its steady clock, wherever that reading has waited since.
 * No time of day is involved. Thread-safe.
 *
 * <p>Each node tells its clock to the others, and the stream bounds how long that was on its way.
 */
public final class PeerClocks {
  private static final long BETWEEN_TELLINGS = Duration.ofSeconds(20).toNanos();

  /** A request may outlast the link to its node, but not by so much. */
  private static final long KEPT_FOR = Duration.ofMinutes(10).toNanos();

  /** Longer than any wait, and sums of it do not overflow. */
  private static final long UNKNOWN_AGE = Long.MAX_VALUE / 4;

  /** The rates of two clocks differ by less than one part in so many. */
  private static final int DRIFT = 100;

  /** When this node's clock showed {@code ours}, the other had not passed {@code theirs}. */
  private record Reading(long ours, long theirs) {
    long ageAtMost(long stamp, long now) {
      return theirs - stamp + (now - ours) + (now - ours) / DRIFT;
    }
  }

  private final TaskEngine engine;
  private final Collection<Link> links;
  private final Map<NodeId, Reading> readings = new ConcurrentHashMap<>();

  PeerClocks(TaskEngine engine, Collection<Link> links) {
    this.engine = engine;
    this.links = links;
  }

  /** At most so many nanoseconds before {@code now}, that node's clock showed {@code stamp}. */
  public long ageAtMost(NodeId node, long stamp, long now) {
    if (node.equals(engine.id())) {
      return now - stamp;
    }
    return readings.get(node) instanceof Reading it ? it.ageAtMost(stamp, now) : UNKNOWN_AGE;
  }

  /**
   * Keeps the reading that gives the closer bound, unless the new one disproves it. A stream's
   * first may have waited through a pause that came before this end opened.
   */
  void onHeard(NodeId node, long theirs, long sentAtOrAfter) {
    long now = engine.nanoTime();
    readings.merge(
        node,
        new Reading(sentAtOrAfter, theirs),
        (old, next) -> {
          long age = old.ageAtMost(theirs, now);
          return age >= 0 && age < next.ageAtMost(theirs, now) ? old : next;
        });
  }

  void tell(Link link) {
    link.send(new TopicMessage.SteadyTime(engine.nanoTime()));
  }

  void tellAgainAndAgain() {
    long now = engine.nanoTime();
    readings.values().removeIf(it -> now - it.ours > KEPT_FOR);
    links.forEach(this::tell);
    engine.clock().after(BETWEEN_TELLINGS, () -> engine.execute(this::tellAgainAndAgain));
  }
}
