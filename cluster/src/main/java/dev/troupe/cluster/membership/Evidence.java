package dev.troupe.cluster.membership;

import dev.troupe.process.NodeId;
import java.util.List;
import java.util.Optional;

/**
 * What one start of a node can show that an earlier start under its name has ended.
 *
 * @param stopped the incarnation that noted in its data folder that it had stopped
 * @param confirmed whether an operator has said that no other node of its name is running
 * @param continues the incarnations of which it surely has all views and ballots; see {@link
 *     WitnessedDisk}
 */
public record Evidence(
    NodeLocation location, Optional<Long> stopped, boolean confirmed, List<Long> continues) {
  /**
   * Whether the data folder is as {@code last} left it, given that it has been used by that start.
   * A copy is so only if it was made after an orderly stop.
   */
  boolean isAsLeftBy(NodeId last, Agreement agreement) {
    NodeLocation there = agreement.locations().get(last);
    return stopped.equals(Optional.of(last.incarnation()))
        || there == null
        || location.hasFolderOf(there);
  }

  /** Whether {@code earlier}, a member or a voter of the agreement, cannot be running any more. */
  boolean rulesOut(NodeId earlier, Agreement agreement) {
    NodeLocation there = agreement.locations().get(earlier);
    return confirmed
        || stopped.equals(Optional.of(earlier.incarnation()))
        || (there != null && location.excludes(there));
  }

  /**
   * Whether {@code earlier} may have left its folder, from which another start may continue it. An
   * operator's word does not tell, since that machine may start again later.
   */
  boolean isApartFrom(NodeId earlier, Agreement agreement) {
    NodeLocation there = agreement.locations().get(earlier);
    return there == null || !location.hasFolderOf(there);
  }

  /** Whether this start has all that {@code earlier} has stored, which has ended. */
  boolean hasDiskOf(NodeId earlier, Agreement agreement) {
    NodeLocation there = agreement.locations().get(earlier);
    return stopped.equals(Optional.of(earlier.incarnation()))
        || (there != null && location.hasFolderOf(there));
  }
}
