package dev.troupe.cluster.simulation.processes;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Which pairs of nodes no fault has touched, and since when. They must work whatever else fails.
 */
public final class Reachability {
  /** The time that two nodes have to find each other again after a fault. */
  private static final long TO_RECONNECT = Duration.ofSeconds(8).toNanos();

  private record Pair(SimulatedNode one, SimulatedNode other) {}

  private final Simulation simulation;
  private Map<Pair, Long> healthySince = new HashMap<>();

  Reachability(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Whether both run, have each other in their views, and have a healthy network between them. */
  public boolean isHealthy(SimulatedNode one, SimulatedNode other) {
    return isAwake(one)
        && isAwake(other)
        && knows(one, other)
        && knows(other, one)
        && simulation.network().isHealthy(one.machine(), other.machine());
  }

  /** Whether nothing can excuse a loss between two nodes at {@code time}, or since. */
  boolean hasBeenSoundSince(SimulatedNode one, SimulatedNode other, long time) {
    if (one == other) {
      return one.isRunning();
    }
    Long since = healthySince.get(new Pair(one, other));
    return since != null
        && isHealthy(one, other)
        && Math.max(since, Math.max(one.awakeSince(), other.awakeSince())) < time - TO_RECONNECT;
  }

  void look() {
    Map<Pair, Long> next = new HashMap<>();
    var nodes = simulation.nodes();
    for (SimulatedNode one : nodes) {
      for (SimulatedNode other : nodes) {
        if (one != other && isHealthy(one, other)) {
          var pair = new Pair(one, other);
          next.put(pair, healthySince.getOrDefault(pair, simulation.now()));
        }
      }
    }
    healthySince = next;
  }

  private static boolean isAwake(SimulatedNode node) {
    return node.isRunning() && !node.isPaused();
  }

  private static boolean knows(SimulatedNode node, SimulatedNode other) {
    Member known = node.view().map(view -> view.members().get(other.id().name())).orElse(null);
    return known != null && known.id().equals(other.id());
  }
}
