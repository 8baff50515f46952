package dev.troupe.log.holder;

import java.time.Duration;
import java.util.Arrays;

/**
 * How far each shard's seats are behind with this node's requests. That is the wait at the slowest
 * seat of the quickest quorum, so a slow seat that a commit can do without does not count.
 */
final class SeatBacklog {
  /** A shorter wait counts as none. */
  private static final long GRAIN_NANOS = Duration.ofMillis(20).toNanos();

  /** The figures are at most so old. */
  private static final long PERIOD_NANOS = Duration.ofMillis(80).toNanos();

  private static final long[] NONE = {};

  private final SeatLinks links;
  private volatile long[] nanosByShard = NONE;
  private long measuredAt;

  SeatBacklog(SeatLinks links, long now) {
    this.links = links;
    measuredAt = now;
  }

  /** Thread-safe. */
  long nanosOf(int shard) {
    long[] all = nanosByShard;
    return shard >= 0 && shard < all.length ? all[shard] : 0;
  }

  /** Thread-safe. */
  long longestNanos() {
    return Arrays.stream(nanosByShard).max().orElse(0);
  }

  /** No round waits for a seat. */
  void clear() {
    nanosByShard = NONE;
  }

  void measure(ShardLinks[] byShard, long now) {
    if (now - measuredAt >= PERIOD_NANOS) {
      measuredAt = now;
      long[] all = links.longestWaitNanos(now) < GRAIN_NANOS ? NONE : new long[byShard.length];
      Arrays.setAll(all, shard -> waitAtAQuorum(byShard[shard], now));
      nanosByShard = all;
    }
  }

  /** A group without a quorum in reach is down, and not behind. */
  private long waitAtAQuorum(ShardLinks seats, long now) {
    var waits = new long[seats.roster.counted()];
    int inReach = 0;
    for (int position = 0; position < waits.length; position++) {
      if (seats.to(position) instanceof SeatLink link) {
        waits[inReach++] = link.waitNanos(now);
      }
    }
    Arrays.sort(waits, 0, inReach);
    long wait = inReach < seats.quorum ? 0 : waits[seats.quorum - 1];
    return wait < GRAIN_NANOS ? 0 : wait;
  }
}
