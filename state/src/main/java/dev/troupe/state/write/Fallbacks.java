package dev.troupe.state.write;

import dev.troupe.cluster.view.Member;
import dev.troupe.state.peer.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Chooses the node that takes a write in place of a home that is slow or away. */
final class Fallbacks {
  private Fallbacks() {}

  /**
   * The best of the members that do not count for the delivery yet: one that is not slow or
   * leaving, then one in a zone without a copy, then this node, then the group's other seats.
   */
  static Optional<Member> next(Peers peers, Delivery delivery) {
    int shard = delivery.delta.shard();
    var members = new ArrayList<>(peers.membersInReach());
    Collections.rotate(members, shard);
    return members.stream()
        .filter(member -> isUnused(delivery.copyAt(member.name())))
        .min(
            Comparator.comparing((Member member) -> peers.isLate(member.id()))
                .thenComparing(member -> peers.view().leaving().contains(member.name()))
                .thenComparing(member -> hasCopyIn(delivery, member.zone()))
                .thenComparing(member -> !member.id().equals(peers.self()))
                .thenComparing(
                    member -> !peers.view().group(shard).seats().contains(member.name())));
  }

  private static boolean isUnused(Delivery.@Nullable Copy copy) {
    return copy == null || !copy.counts;
  }

  private static boolean hasCopyIn(Delivery delivery, String zone) {
    return delivery.copies.stream().anyMatch(c -> c.isHopeful() && c.node.zone().equals(zone));
  }
}
