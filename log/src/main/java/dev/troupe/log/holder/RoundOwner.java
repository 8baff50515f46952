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

  abstract void onOutbid(LogOperation operation, boolean hasRival);

  /** The round is late. It goes on unless it is cancelled. */
  abstract void giveUpIfOverdue(QuorumRound late, long now);
}
