package dev.troupe.state.peer;

import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Notices the nodes that an operator has given up. Such a node is neither a member nor listed any
 * more, but its disk is missing, and the other copies of its writes may be with two that are away.
 *
 * <p>A view does not say why a node has gone. But one that hands over is in reach until it learns
 * that it may go, so any other is taken to be given up. To be wrong about that only adds a doubt.
 */
final class Departures {
  /** A node may learn that it can go, and end its streams, before this one has that view. */
  private static final long HEAD_START = Duration.ofSeconds(1).toNanos();

  private final Peers peers;
  private final FormerMembers former;
  private final LongSupplier clock;

  /** When streams have ended, as far as that was within the head start. */
  private final Map<NodeId, Long> ended = new HashMap<>();

  /** Former members that counted and are off the list, until the view that comes with that. */
  private final List<NodeId> unlisted = new ArrayList<>();

  Departures(Peers peers, FormerMembers former, LongSupplier clock) {
    this.peers = peers;
    this.former = former;
    this.clock = clock;
  }

  void onPeerDown(NodeId peer) {
    forgetOldEnds();
    ended.put(peer, clock.getAsLong());
  }

  /** The former members are about to be replaced by these. */
  void beforeListing(List<NodeId> all) {
    former.counted().stream()
        .filter(node -> !all.contains(node) && !wasJustHere(node))
        .forEach(unlisted::add);
  }

  /** The names that the next view will show to be given up. */
  List<String> undecided() {
    return unlisted.stream().map(NodeId::name).toList();
  }

  /** The names that were given up between {@code last} and the present view. */
  List<String> givenUpSince(View last) {
    View view = peers.view();
    // A namesake that joins in this view changes nothing, since it may have an empty disk.
    var names = new ArrayList<>(undecided());
    unlisted.clear();
    for (Member member : last.members().values()) {
      boolean isGone = !view.members().containsKey(member.name()) && !former.includes(member.id());
      if (isGone && !hasLeft(member, last)) {
        names.add(member.name());
      }
    }
    // A removed node is not told who is listed.
    return peers.isRemoved() ? List.of() : names;
  }

  private boolean hasLeft(Member member, View last) {
    return last.leaving().contains(member.name())
        && !last.declared().contains(member.name())
        && wasJustHere(member.id());
  }

  /** A node that was replaced hands over under an alias, whose name is its whole id. */
  private boolean wasJustHere(NodeId node) {
    forgetOldEnds();
    var alias = new NodeId(node.toString(), node.incarnation());
    return peers.isInReach(node)
        || peers.isInReach(alias)
        || ended.containsKey(node)
        || ended.containsKey(alias);
  }

  private void forgetOldEnds() {
    long now = clock.getAsLong();
    ended.values().removeIf(at -> now - at > HEAD_START);
  }
}
