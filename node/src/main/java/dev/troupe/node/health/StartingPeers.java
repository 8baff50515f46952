package dev.troupe.node.health;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.node.health.HealthMessage.Phase;
import dev.troupe.node.time.NodeTiming;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Knows which peers are in reach but do not serve their seats yet. Such a peer needs a majority to
 * get there, so a node that stopped meanwhile could leave a group without one until it is back.
 */
final class StartingPeers {
  private record Peer(NodeId id, boolean isStarting) {}

  private final Host<HealthMessage> host;
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private final List<CompletableFuture<Boolean>> waiting = new ArrayList<>();
  private List<Group> groups = List.of();
  private boolean isStarting = true;

  StartingPeers(Host<HealthMessage> host) {
    this.host = host;
  }

  void onServing() {
    isStarting = false;
    peers.values().forEach(peer -> host.send(peer.id, Lane.URGENT, new Phase(false)));
    review();
  }

  void onView(View view) {
    groups = view.groups();
    review();
  }

  void onPeerUp(NodeId peer) {
    peers.put(peer.name(), new Peer(peer, false));
    if (isStarting) {
      host.send(peer, Lane.URGENT, new Phase(true));
    }
  }

  void onPhase(NodeId from, Phase phase) {
    peers.computeIfPresent(
        from.name(), (_, peer) -> peer.id.equals(from) ? new Peer(from, phase.isStarting()) : peer);
    review();
  }

  void onPeerDown(NodeId peer) {
    peers.values().removeIf(it -> it.id.equals(peer));
    review();
  }

  /** A peer may never get ready, as when it waits for an operator. Then the result is false. */
  void await(CompletableFuture<Boolean> isSpared) {
    waiting.add(isSpared);
    host.schedule(NodeTiming.STARTING_PEERS, () -> isSpared.complete(false));
    review();
  }

  private void review() {
    if (!waiting.isEmpty() && (isStarting || groups.stream().noneMatch(this::needsThisNode))) {
      List<CompletableFuture<Boolean>> spared = List.copyOf(waiting);
      waiting.clear();
      spared.forEach(it -> it.complete(true));
    }
  }

  /** Nodes that are away are not waited for, since they may all be stopping. */
  private boolean needsThisNode(Group group) {
    String self = host.self().id().name();
    int serving = 0;
    int starting = 0;
    for (String seat : group.seats()) {
      if (!seat.equals(self) && peers.get(seat) instanceof Peer peer) {
        serving += peer.isStarting ? 0 : 1;
        starting += peer.isStarting ? 1 : 0;
      }
    }
    return group.seats().contains(self)
        && serving < group.majority()
        && serving + starting >= group.majority();
  }
}
