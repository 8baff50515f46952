package dev.troupe.state.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.NodeId;
import dev.troupe.state.simulation.Clients.Attempt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a client can tell of whether one write has observed another. Often it cannot tell. */
final class Causality {
  /** No packet passed between the named machines and all others in that time. */
  private record Split(List<String> side, long from, long until) {}

  private final Simulation simulation;
  private final List<Split> splits = new ArrayList<>();
  private final Map<NodeId, Long> stoppedAt = new HashMap<>();

  Causality(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Some machines have been cut off from all others, from that time until now. */
  void onSplitEnded(List<Machine> side, long from) {
    splits.add(new Split(side.stream().map(Machine::name).toList(), from, simulation.now()));
  }

  void onCrash(NodeId node) {
    stoppedAt.put(node, simulation.now());
  }

  /** Whether {@code later} was decided before {@code earlier} began, or beyond a cut from it. */
  boolean cannotHaveSeen(Attempt later, Attempt earlier) {
    long decided = Math.min(later.decided, stoppedAt.getOrDefault(later.node, Long.MAX_VALUE));
    return decided < earlier.began
        || splits.stream()
            .filter(split -> split.from <= earlier.began && decided < split.until)
            .map(Split::side)
            .anyMatch(
                side -> side.contains(later.node.name()) != side.contains(earlier.node.name()));
  }

  /** Whether {@code earlier} had been acknowledged on the same node, or with no fault since. */
  boolean mustHaveSeen(Attempt later, Attempt earlier) {
    return earlier.isAcknowledged()
        && earlier.ended < later.began
        && (earlier.node.equals(later.node)
            || later.allWellSince + Deadlines.CONVERGENCE < later.began);
  }

  /** The same for a removal, which also needs a home, and so sees whatever has reached them all. */
  boolean mustHaveRemoved(Attempt removal, Attempt earlier) {
    return mustHaveSeen(removal, earlier) || Clients.isSettled(earlier, removal.calmSince);
  }
}
