package dev.troupe.log.holder;

import dev.troupe.cluster.view.Roster;
import dev.troupe.log.holder.SeatLinks.Link;
import dev.troupe.log.seat.LogSeats;
import java.time.Duration;
import java.util.Arrays;

/**
 * How far each shard's seats are behind with this node's requests. That is the wait at the slowest
 * seat of the quickest quorum, so a slow seat that a commit can do without does not count.
 */
final class SeatBacklog {
  /** A shorter wait counts as none. */
  private static final long GRAIN_NANOS = Duration.ofMillis(20).toNanos();

  /** The figures are at most so old. To work them out takes as long as about fifty commits. */
  private static final long PERIOD_NANOS = Duration.ofMillis(80).toNanos();

  private static final long[] NONE = {};

  private final SeatLinks links;
  private final LogSeats seats;
  private volatile long[] nanosByShard = NONE;
  private long measuredAt;

  SeatBacklog(SeatLinks links, LogSeats seats, long now) {
    this.links = links;
    this.seats = seats;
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

  void measure(long now) {
    if (now - measuredAt >= PERIOD_NANOS) {
      measuredAt = now;
      long[] all = links.longestWaitNanos(now) < GRAIN_NANOS ? NONE : new long[seats.shards()];
      Arrays.setAll(all, shard -> waitAtAQuorum(seats.roster(shard), now));
      nanosByShard = all;
    }
  }

  /** A group without a quorum in reach is down, and not behind. */
  private long waitAtAQuorum(Roster roster, long now) {
    var waits = new long[roster.counted()];
    int inReach = 0;
    for (int position = 0; position < waits.length; position++) {
      if (links.to(roster.seats().get(position).node()) instanceof Link link) {
        waits[inReach++] = link.waitNanos(now);
      }
    }
    Arrays.sort(waits, 0, inReach);
    long wait = inReach < roster.quorum() ? 0 : waits[roster.quorum() - 1];
    return wait < GRAIN_NANOS ? 0 : wait;
  }
}
