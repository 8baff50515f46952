package dev.troupe.log.holder;

import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogOperation;

/** Whoever has started a {@link QuorumRound}. */
abstract class RoundOwner {
  /** Negative until the cluster uses logs. */
  abstract int shard();

  /** Whether its requests wait with those of openings, and so take turns with the logs' commits. */
  abstract boolean isOpening();

  /**
   * Whether its commits go to all seats, also after a quorum has answered, and wait for a third
   * disk unless that is late.
   */
  boolean commitsToAllSeats() {
    return false;
  }

  abstract void onAgreed(LogOperation operation, Head highest, boolean headsDiffer);

  /** A quorum has answered, but some seat only with the size. That needs a limit in the request. */
  void onTooLarge(int stateBytes) {
    throw new IllegalStateException("A seat has held back a head that was asked for whole");
  }

  abstract void onOutbid(LogOperation operation, boolean hasRival);

  /** The round is late. It goes on unless it is cancelled. */
  abstract void giveUpIfOverdue(QuorumRound late, long now);
}
