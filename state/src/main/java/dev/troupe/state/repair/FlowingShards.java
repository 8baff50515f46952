package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.Holding;
import dev.troupe.state.peer.Reach;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.time.StateTiming;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The homes of a busy shard always differ, by the writes that are on their way. To pull those
 * brings nothing, so in calm most offers of such a shard are passed over. A write that has missed a
 * home is also offered by its stand-in, and those offers are never passed over.
 */
final class FlowingShards {
  /** What one node has last offered, and when all of its offers were last compared. */
  private record Offered(Set<Holding> holdings, long comparedAt) {}

  private final Host<?> host;
  private final StatePeers peers;
  private final Reach reach;
  private final CatchUp catchUp;
  private final Map<NodeId, Offered> offered = new HashMap<>();
  private long view;
  private long calmFrom;

  FlowingShards(Host<?> host, StatePeers peers, Reach reach, CatchUp catchUp) {
    this.host = host;
    this.peers = peers;
    this.reach = reach;
    this.catchUp = catchUp;
    calmFrom = host.nanoTime();
  }

  /** Its last writes may have reached only some of the homes. */
  void onPeerDown() {
    disturb();
  }

  List<Holding> worthComparing(NodeId from, List<Holding> offers) {
    long now = host.nanoTime();
    if (view != peers.view().number()) {
      view = peers.view().number();
      disturb();
    }
    Offered last = offered.get(from);
    if (last == null
        || now - last.comparedAt() > StateTiming.BETWEEN_FULL_COMPARISONS.toNanos()
        || now - calmFrom < 0
        || reach.isConverging()) {
      offered.put(from, new Offered(Set.copyOf(offers), now));
      return offers;
    }
    offered.put(from, new Offered(Set.copyOf(offers), last.comparedAt()));
    return offers.stream()
        .filter(
            offer ->
                last.holdings().contains(offer)
                    || !peers.isHome(from.name(), offer.shard())
                    || !catchUp.isCaughtUp(offer.shard()))
        .toList();
  }

  private void disturb() {
    calmFrom = host.nanoTime() + StateTiming.SLOW_CONVERGENCE.toNanos();
    offered.clear();
  }
}
