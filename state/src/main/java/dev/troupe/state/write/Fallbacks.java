package dev.troupe.state.write;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Member;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.write.DeltaDelivery.Copy;
import dev.troupe.state.write.DeltaDelivery.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Chooses the node that takes a write in place of a home that is slow or away. */
final class Fallbacks {
  /**
   * With so many copies that may yet be confirmed, a write goes to no further slow node. All look
   * slow to a node that is starved or cut off, and it would send each write to each of them.
   */
  private static final int ENOUGH_COPIES = 9;

  private static final int SILENT = 32;
  private static final int LATE = 16;

  private final Host<?> host;
  private final StatePeers peers;
  private final DeltaDelivery delivery;
  private final Set<String> used = new HashSet<>();
  private final Set<String> zones = new HashSet<>();
  private int open;
  private int openAndHeard;

  private Fallbacks(Host<?> host, StatePeers peers, DeltaDelivery delivery) {
    this.host = host;
    this.peers = peers;
    this.delivery = delivery;
    delivery.copies.stream().filter(copy -> copy.counts).forEach(this::note);
  }

  /**
   * The best of the members that do not count for the delivery yet: one that is not silent, slow or
   * leaving, then one in a zone without a copy, then this node, then the group's other seats.
   */
  static Optional<Member> next(Host<?> host, StatePeers peers, DeltaDelivery delivery) {
    return new Fallbacks(host, peers, delivery).best();
  }

  private void note(Copy copy) {
    used.add(copy.node.name());
    if (copy.isHopeful()) {
      zones.add(copy.node.zone());
    }
    if (copy.status != Status.FAILED) {
      open++;
      openAndHeard += host.isSilent(copy.node.id()) ? 0 : 1;
    }
  }

  private Optional<Member> best() {
    List<Member> members = peers.membersInReach();
    Member best = null;
    int bestRank =
        openAndHeard >= ENOUGH_COPIES ? LATE : open >= ENOUGH_COPIES ? SILENT : Integer.MAX_VALUE;
    for (int i = 0; i < members.size(); i++) {
      // Among equals, each shard starts at another member.
      Member member = members.get(Math.floorMod(i - delivery.delta.shard(), members.size()));
      int rank = used.contains(member.name()) ? bestRank : rank(member);
      if (rank < bestRank) {
        best = member;
        bestRank = rank;
      }
    }
    return Optional.ofNullable(best);
  }

  /** The lower, the better. Each drawback outweighs all that follow it. */
  private int rank(Member member) {
    return (host.isSilent(member.id()) ? SILENT : 0)
        + (peers.isLate(member.id()) ? LATE : 0)
        + (peers.view().leaving().contains(member.name()) ? 8 : 0)
        + (zones.contains(member.zone()) ? 4 : 0)
        + (member.id().equals(peers.self()) ? 0 : 2)
        + (peers.view().group(delivery.delta.shard()).places().contains(member.name()) ? 0 : 1);
  }
}
