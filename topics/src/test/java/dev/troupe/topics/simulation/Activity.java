package dev.troupe.topics.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Runs the steps of the scenario's load, each on a node that is drawn at random, until it ends. */
final class Activity {
  private final Simulation simulation;
  private final Predicate<SimulatedNode> takesClients;
  private boolean ended;

  Activity(Simulation simulation, Predicate<SimulatedNode> takesClients) {
    this.simulation = simulation;
    this.takesClients = takesClients;
  }

  void every(Duration meanGap, Consumer<SimulatedNode> step) {
    simulation.every(meanGap, () -> onAnyNode(step));
  }

  void after(Duration delay, Consumer<SimulatedNode> step) {
    simulation.after(delay, () -> onAnyNode(step));
  }

  void on(SimulatedNode node, Runnable step) {
    node.execute(
        () -> {
          if (!ended) {
            step.run();
          }
        });
  }

  void end() {
    ended = true;
  }

  private void onAnyNode(Consumer<SimulatedNode> step) {
    List<SimulatedNode> nodes = simulation.nodes().stream().filter(takesClients).toList();
    if (!nodes.isEmpty()) {
      SimulatedNode node = simulation.pick(nodes);
      on(node, () -> step.accept(node));
    }
  }
}
