package dev.troupe.names.lock;

import dev.troupe.cluster.view.Group;
import java.util.List;

/**
 * A set of seats that have granted a name, and until when they make a majority. Nearly all holds of
 * a shard share one, so a renewal costs nothing per name.
 */
final class Backing {
  static final Backing NONE = new Backing(List.of());

  /** At most one for each node. */
  final List<Seat> seats;

  int holds;
  private volatile long until;

  Backing(List<Seat> seats) {
    this.seats = seats;
  }

  /** Thread-safe. */
  long until() {
    return until;
  }

  /**
   * Counts the leases again. The time never moves back: what an older group's majority promised
   * stays good, which gives the holder time to claim a new seat.
   */
  void recount(Group group) {
    long best = until;
    for (Seat seat : seats) {
      long candidate = seat.lease.until();
      if (candidate > best && votesLasting(candidate, group) >= group.majority()) {
        best = candidate;
      }
    }
    if (best > until) {
      until = best;
    }
  }

  private int votesLasting(long time, Group group) {
    int votes = 0;
    for (Seat seat : seats) {
      if (seat.lease.until() >= time && group.seats().contains(seat.node())) {
        votes++;
      }
    }
    return votes;
  }
}
