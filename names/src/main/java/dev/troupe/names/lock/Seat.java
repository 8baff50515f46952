package dev.troupe.names.lock;

/** One lease's part in one shard. Grants are counted by seat, so they end when it is given up. */
final class Seat {
  private static final long NEVER = Long.MAX_VALUE;

  final Lease lease;
  final LockBatcher batcher;
  private long leavesAt = NEVER;
  private boolean vacated;

  /** One bit, for its place in the group. */
  private int bit;

  Seat(Lease lease, LockBatcher batcher) {
    this.batcher = batcher;
    this.lease = lease;
  }

  String node() {
    return lease.replica.name();
  }

  /** Whether its node is in the shard's group. */
  boolean votes() {
    return leavesAt == NEVER;
  }

  /** Whether it votes, and has not gone silent. */
  boolean isAnswering(long now) {
    return votes() && lease.silence(now) < LeaseTerms.UNRESPONSIVE;
  }

  /**
   * Holds may count on a former seat for one more term, so it keeps its grants for that long.
   *
   * @return whether it has just joined the group, for the first time or again
   */
  boolean follow(ReplicaSet replicaSet, long now) {
    boolean wasOut = bit == 0;
    bit = replicaSet.bitOf(lease.replica);
    leavesAt = bit != 0 ? NEVER : Math.min(leavesAt, now + LeaseTerms.AT_REPLICA);
    return wasOut && bit != 0;
  }

  /** 0 unless it votes. */
  int bit() {
    return bit;
  }

  boolean isDueToLeave(long now) {
    return now >= leavesAt;
  }

  void vacate() {
    vacated = true;
  }

  /** Whether claims and releases still go to it. */
  boolean isInUse() {
    return !vacated && lease.isOpen();
  }
}
