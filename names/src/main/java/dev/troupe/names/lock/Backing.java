package dev.troupe.names.lock;

import dev.troupe.process.NodeId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
  private @Nullable ReplicaSet counted;
  private Lease[] voters = {};

  Backing(List<Seat> seats) {
    this.seats = seats;
  }

  /** Thread-safe. */
  long until() {
    return until;
  }

  /** Whether that replica has granted the name, under a lease that is still in use. */
  boolean hasGrantOf(NodeId replica) {
    return seats.stream().anyMatch(seat -> seat.isInUse() && seat.lease.replica.equals(replica));
  }

  /**
   * Counts the leases again. The time never moves back: what an older group's majority promised
   * stays good, which gives the holder time to claim a new seat.
   */
  @SuppressWarnings("ReferenceEquality") // Another object only costs a second look.
  void recount(ReplicaSet replicaSet) {
    if (replicaSet != counted) {
      counted = replicaSet;
      voters = votersOn(replicaSet);
    }
    long best = until;
    for (Lease voter : voters) {
      long candidate = voter.until();
      if (candidate > best && votesLasting(candidate) >= replicaSet.majority()) {
        best = candidate;
      }
    }
    if (best > until) {
      until = best;
    }
  }

  private Lease[] votersOn(ReplicaSet replicaSet) {
    var leases = new Lease[seats.size()];
    int count = 0;
    for (Seat seat : seats) {
      if (replicaSet.bitOf(seat.lease.replica) != 0) {
        leases[count++] = seat.lease;
      }
    }
    return Arrays.copyOf(leases, count);
  }

  private int votesLasting(long time) {
    int votes = 0;
    for (Lease voter : voters) {
      votes += voter.until() >= time ? 1 : 0;
    }
    return votes;
  }
}
