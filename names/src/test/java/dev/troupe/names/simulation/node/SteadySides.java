package dev.troupe.names.simulation.node;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.processes.Reachability;
import dev.troupe.cluster.view.View;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the groups of nodes that must work while a fault lasts. A <em>side</em> is a group within
 * which nothing is wrong, and from which every other node is wholly gone: stopped, paused or cut
 * off from all of it. A cluster with no fault is one side.
 */
final class SteadySides {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  private record Side(List<SimulatedNode> nodes, long since) {}

  private final Simulation simulation;
  private final Reachability reachability;
  private Map<SimulatedNode, Side> sides = Map.of();
  private final Map<SimulatedNode, Long> unconfirmableAt = new HashMap<>();
  private final Map<SimulatedNode, NavigableMap<Long, View>> views = new HashMap<>();
  private long slowDiskAt = Long.MIN_VALUE;

  SteadySides(Simulation simulation, Reachability reachability) {
    this.simulation = simulation;
    this.reachability = reachability;
    simulation.after(BETWEEN_LOOKS, this::look);
  }

  /** The side of a node, if that has been the same since {@code time}; otherwise no nodes. */
  List<SimulatedNode> sideSince(SimulatedNode node, long time) {
    Side side = sides.get(node);
    if (side == null || side.since > time) {
      return List.of();
    }
    boolean steady = side.nodes.stream().allMatch(it -> it.isRunning() && it.awakeSince() <= time);
    return steady ? side.nodes : List.of();
  }

  /**
   * Whether a node's seats must count since then. Those of a start that may have a running namesake
   * do not, until that is fenced off. That excuses it only while its side cannot do the fencing.
   */
  boolean mustCountSince(SimulatedNode node, long time) {
    return unconfirmableAt.getOrDefault(node, Long.MIN_VALUE) < time;
  }

  /** The seats of a name's group, as a node knew them at that time. */
  List<String> seatsAt(SimulatedNode node, String name, long time) {
    var known = views.getOrDefault(node, new TreeMap<>()).floorEntry(time);
    return known == null
        ? List.of()
        : known.getValue().group(known.getValue().shardOf(name)).seats();
  }

  /**
   * Whether a node of the side can have held the name in that span, by any view that one of them
   * had.
   */
  boolean allowsAHolder(List<SimulatedNode> side, String name, long from, long to) {
    List<String> names = side.stream().map(node -> node.id().name()).toList();
    long noticedBy = to + BETWEEN_LOOKS.toNanos();
    return side.stream()
        .anyMatch(node -> seatsOf(node, name).allowsAHolder(names, from, noticedBy));
  }

  private SeatHistory seatsOf(SimulatedNode node, String name) {
    NavigableMap<Long, List<String>> seats = new TreeMap<>();
    views
        .getOrDefault(node, new TreeMap<>())
        .forEach((time, view) -> seats.put(time, view.group(view.shardOf(name)).seats()));
    return new SeatHistory(seats);
  }

  private void look() {
    simulation.after(BETWEEN_LOOKS, this::look);
    if (simulation.machines().stream().anyMatch(Machine::hasSlowDisk)) {
      slowDiskAt = simulation.now();
    }
    List<SimulatedNode> all = simulation.nodes();
    Map<SimulatedNode, Side> next = new HashMap<>();
    for (SimulatedNode node : all) {
      node.view().ifPresent(view -> noteView(node, view));
      if (next.containsKey(node)) {
        continue;
      }
      var nodes = all.stream().filter(other -> reachability.isHealthy(node, other)).toList();
      if (isSide(nodes, all)) {
        Side before = sides.get(node);
        boolean same = before != null && before.nodes.equals(nodes);
        Side side = same ? before : new Side(nodes, simulation.now());
        nodes.forEach(member -> next.put(member, side));
      }
    }
    sides = next;
    all.stream()
        .filter(this::isUnconfirmable)
        .forEach(node -> unconfirmableAt.put(node, simulation.now()));
  }

  private void noteView(SimulatedNode node, View view) {
    var known = views.computeIfAbsent(node, _ -> new TreeMap<>());
    if (known.isEmpty() || known.lastEntry().getValue().number() != view.number()) {
      known.put(simulation.now(), view);
    }
  }

  private boolean isUnconfirmable(SimulatedNode node) {
    View view = node.view().orElse(null);
    String name = node.id().name();
    if (view == null || !(view.unconfirmed().get(name) instanceof Long since)) {
      return false;
    }
    Side side = sides.get(node);
    boolean viewCanChange =
        node.part(Membership.class).status().leader().isPresent() && slowDiskAt < simulation.now();
    if (side == null || !viewCanChange) {
      return true;
    }
    List<String> fencing =
        side.nodes.stream()
            .filter(other -> view.holds(other.id()) && WholeNode.of(other).settledView() >= since)
            .map(other -> other.id().name())
            .filter(other -> !view.unconfirmed().containsKey(other))
            .toList();
    return view.groups().stream()
        .filter(group -> group.seats().contains(name))
        .anyMatch(it -> it.seats().stream().filter(fencing::contains).count() < it.majority());
  }

  private boolean isSide(List<SimulatedNode> nodes, List<SimulatedNode> all) {
    for (SimulatedNode member : nodes) {
      for (SimulatedNode other : all) {
        if (nodes.contains(other)
            ? !reachability.isHealthy(member, other)
            : !isGone(other, member)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean isGone(SimulatedNode node, SimulatedNode seenFrom) {
    return node.isPaused()
        || simulation.network().connectedAt(node.machine(), seenFrom.machine()) < simulation.now();
  }
}
