package dev.troupe.verify.simulation;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A model of one node's streams: ordered lanes that stall in a cut and end after 3 s of silence.
 */
final class ModelStreams {
  private static final long TICK = 250_000_000L;
  private static final long TIMEOUT = 3_000_000_000L;

  private record Frame(String protocol, Object message, long sentAt) {}

  final class End {
    final SimulatedNode peer;
    final Map<Lane, ArrayDeque<Frame>> lanes = new EnumMap<>(Lane.class);
    @Nullable End other;
    long heardAt = simulation.now();
    boolean open = true;

    End(SimulatedNode peer) {
      this.peer = peer;
    }

    ArrayDeque<Frame> lane(Lane lane) {
      return lanes.computeIfAbsent(lane, _ -> new ArrayDeque<>());
    }

    boolean isHeard() {
      return peer.isRunning() && Objects.requireNonNull(other).open;
    }
  }

  private final Simulation simulation;
  private final SimulatedNode node;
  private final Map<String, End> ends = new TreeMap<>();
  private List<Member> wanted = List.of();

  ModelStreams(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
  }

  void start() {
    node.execute(this::tick);
  }

  void keepOpen(View view) {
    wanted = view.members().values().stream().sorted(Comparator.comparing(Member::name)).toList();
  }

  boolean send(End end, Lane lane, String protocol, Object message) {
    if (!end.open) {
      return false;
    }
    end.lane(lane).add(new Frame(protocol, message, simulation.now()));
    if (end.lane(lane).size() == 1) {
      transmit(end, lane);
    }
    return true;
  }

  long backlog(NodeId to, Lane lane) {
    End end = ends.get(to.name());
    return end == null ? 0 : 256L * end.lane(lane).size();
  }

  void dial(Address address) {
    Machine target = simulation.machineAt(address);
    if (target == null || target == node.machine() || !roundTrip(target)) {
      return;
    }
    simulation.timeline.after(1_000_000, () -> node.execute(() -> open(target)));
  }

  private void open(Machine target) {
    if (!target.isRunning() || target.node().isPaused()) {
      return;
    }
    SimulatedNode peer = target.node();
    End current = ends.get(target.name());
    if (current != null && current.isHeard()) {
      return;
    }
    End mine = begin(peer);
    End theirs = peer.streams.begin(node);
    mine.other = theirs;
    theirs.other = mine;
  }

  private End begin(SimulatedNode peer) {
    End old = ends.get(peer.id().name());
    if (old != null) {
      close(old);
    }
    var end = new End(peer);
    ends.put(peer.id().name(), end);
    node.hosts.values().forEach(host -> host.peerUp(peer.member(), end));
    return end;
  }

  private void close(End end) {
    end.open = false;
    ends.remove(end.peer.id().name());
    node.hosts.values().forEach(host -> host.peerDown(end.peer.id()));
  }

  private void transmit(End end, Lane lane) {
    long transit = simulation.network().transit(node.machine(), end.peer.machine());
    if (transit == Network.LOST) {
      simulation.timeline.after(200_000_000, () -> node.execute(() -> retry(end, lane)));
      return;
    }
    int count = end.lane(lane).size();
    simulation.timeline.after(
        transit,
        () -> {
          for (int i = 0; i < count && end.isHeard(); i++) {
            Frame frame = end.lane(lane).remove();
            SimulatedHost<?> host = end.peer.hosts.get(frame.protocol);
            if (host != null) {
              host.deliver(node.id(), frame.message);
            }
          }
          retry(end, lane);
        });
  }

  private void retry(End end, Lane lane) {
    if (node.isRunning() && end.open && end.isHeard() && !end.lane(lane).isEmpty()) {
      transmit(end, lane);
    }
  }

  private boolean roundTrip(Machine peer) {
    return simulation.network().transit(node.machine(), peer) != Network.LOST
        && simulation.network().transit(peer, node.machine()) != Network.LOST;
  }

  private void tick() {
    long now = simulation.now();
    for (End end : List.copyOf(ends.values())) {
      if (now - end.heardAt > TIMEOUT) {
        close(end);
      } else if (end.isHeard() && !end.peer.isPaused() && roundTrip(end.peer.machine())) {
        end.heardAt = now;
      }
    }
    wanted.stream().filter(m -> !ends.containsKey(m.name())).forEach(m -> dial(m.address()));
    simulation.timeline.after(TICK, this::start);
  }
}
