package dev.troupe.cluster.membership;

import dev.troupe.process.NodeId;
import java.util.Optional;

/**
 * What one start of a node can show that an earlier start under its name has ended.
 *
 * @param stopped the incarnation that noted in its data folder that it had stopped
 * @param confirmed whether an operator has said that no other node of its name is running
 */
public record Evidence(Location location, Optional<Long> stopped, boolean confirmed) {
  /** Whether {@code earlier}, a member or a voter of the agreement, cannot be running any more. */
  boolean rulesOut(NodeId earlier, Agreement agreement) {
    Location there = agreement.locations().get(earlier);
    return confirmed
        || stopped.equals(Optional.of(earlier.incarnation()))
        || (there != null && location.excludes(there));
  }
}
