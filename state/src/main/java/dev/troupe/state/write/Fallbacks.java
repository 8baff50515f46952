package dev.troupe.state.write;

import dev.troupe.cluster.view.Member;
import dev.troupe.state.peer.StatePeers;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Chooses the node that takes a write in place of a home that is slow or away. */
final class Fallbacks {
  private Fallbacks() {}

  /**
   * The best of the members that do not count for the delivery yet: one that is not slow or
   * leaving, then one in a zone without a copy, then this node, then the group's other seats.
   */
  static Optional<Member> next(StatePeers peers, DeltaDelivery delivery) {
    List<Member> members = peers.membersInReach();
    Member best = null;
    int bestRank = Integer.MAX_VALUE;
    for (int i = 0; i < members.size(); i++) {
      // Among equals, each shard starts at another member.
      Member member = members.get(Math.floorMod(i - delivery.delta.shard(), members.size()));
      int rank =
          isUnused(delivery.copyAt(member.name())) ? rank(peers, delivery, member) : bestRank;
      if (rank < bestRank) {
        best = member;
        bestRank = rank;
      }
    }
    return Optional.ofNullable(best);
  }

  /** The lower, the better. Each drawback outweighs all that follow it. */
  private static int rank(StatePeers peers, DeltaDelivery delivery, Member member) {
    return (peers.isLate(member.id()) ? 16 : 0)
        + (peers.view().leaving().contains(member.name()) ? 8 : 0)
        + (hasCopyIn(delivery, member.zone()) ? 4 : 0)
        + (member.id().equals(peers.self()) ? 0 : 2)
        + (peers.view().group(delivery.delta.shard()).places().contains(member.name()) ? 0 : 1);
  }

  private static boolean isUnused(DeltaDelivery.@Nullable Copy copy) {
    return copy == null || !copy.counts;
  }

  private static boolean hasCopyIn(DeltaDelivery delivery, String zone) {
    for (DeltaDelivery.Copy copy : delivery.copies) {
      if (copy.isHopeful() && copy.node.zone().equals(zone)) {
        return true;
      }
    }
    return false;
  }
}
