package dev.troupe.state.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import dev.troupe.state.disk.MemoryStorage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Since when nodes and links have been free of faults. It looks at the machines, the network and
 * the views, and never asks shared state itself, whose deadlines are measured from these times.
 */
final class Health {
  /** The answer for something that is not well now. */
  static final long NEVER = Long.MAX_VALUE / 2;

  /** Shorter than any fault but a restart, which shows in the node's id. */
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  /** A node tries a disk that has failed again after this long. */
  private static final long REOPENING = Duration.ofSeconds(2).toNanos();

  private record Link(NodeId one, NodeId other) {}

  private record ViewSeen(long number, long since) {}

  private final Simulation simulation;
  private final Predicate<SimulatedNode> isRemoved;
  private final Map<NodeId, Long> diskFailedAt = new HashMap<>();
  private final Map<NodeId, ViewSeen> views = new HashMap<>();
  private Map<Link, Long> linkedSince = Map.of();
  private long allWellSince = NEVER;

  Health(Simulation simulation, Predicate<SimulatedNode> isRemoved) {
    this.isRemoved = isRemoved;
    this.simulation = simulation;
  }

  void start() {
    look();
    simulation.after(BETWEEN_LOOKS, this::start);
  }

  /** A node has started or stopped. */
  void onDisturbance() {
    allWellSince = NEVER;
  }

  /** Since when every member has been well, and has reached every other. */
  long allWellSince() {
    return allWellSince;
  }

  /** Since when a node has been a member that runs, with a sound disk. */
  long wellSince(SimulatedNode node) {
    return linkedSince(node, node);
  }

  /** Since when two nodes have been well, in each other's view, and with a sound link. */
  long linkedSince(SimulatedNode one, SimulatedNode other) {
    return isInService(one) && isInService(other)
        ? linkedSince.getOrDefault(new Link(one.id(), other.id()), NEVER)
        : NEVER;
  }

  /** Since when two nodes have been linked, and have both had the view that they have now. */
  long agreedSince(SimulatedNode one, SimulatedNode other) {
    return viewNumber(one) == viewNumber(other)
        ? Math.max(linkedSince(one, other), Math.max(viewSince(one), viewSince(other)))
        : NEVER;
  }

  private long viewSince(SimulatedNode node) {
    ViewSeen seen = views.get(node.id());
    return seen != null && seen.number == viewNumber(node) ? seen.since : NEVER;
  }

  private void look() {
    long now = simulation.now();
    List<SimulatedNode> well = simulation.nodes().stream().filter(this::isWell).toList();
    var linked = new HashMap<Link, Long>();
    for (SimulatedNode one : well) {
      if (viewSince(one) == NEVER) {
        views.put(one.id(), new ViewSeen(viewNumber(one), now));
      }
      for (SimulatedNode other : well) {
        if (one == other || areLinked(one, other)) {
          var link = new Link(one.id(), other.id());
          linked.put(link, linkedSince.getOrDefault(link, now));
        }
      }
    }
    linkedSince = linked;
    int size = simulation.machines().size();
    boolean allWell =
        simulation.nodes().size() == size
            && linked.size() == size * size
            && well.stream().allMatch(node -> view(node).members().size() == size);
    allWellSince = allWell ? Math.min(allWellSince, now) : NEVER;
  }

  private boolean isWell(SimulatedNode node) {
    Machine machine = node.machine();
    if (SimulatedStorage.of(machine).condition() != MemoryStorage.Condition.SOUND) {
      diskFailedAt.put(node.id(), simulation.now());
    }
    Long failedAt = diskFailedAt.get(node.id());
    return isInService(node)
        && !node.isPaused()
        && !machine.hasSlowDisk()
        && !machine.hasHungDisk()
        && (failedAt == null || simulation.now() - failedAt > REOPENING)
        && node.view().filter(view -> view.holds(node.id())).isPresent();
  }

  private boolean isInService(SimulatedNode node) {
    return node.isRunning() && !isRemoved.test(node);
  }

  private boolean areLinked(SimulatedNode one, SimulatedNode other) {
    return simulation.network().isHealthy(one.machine(), other.machine())
        && view(one).holds(other.id())
        && view(other).holds(one.id());
  }

  private static View view(SimulatedNode node) {
    return node.view().orElseThrow();
  }

  private static long viewNumber(SimulatedNode node) {
    return node.view().map(View::number).orElse(0L);
  }
}
