package dev.troupe.cluster.simulation.streams;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.ViewOracle;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Every node sends numbered messages to every other, on all lanes. Each {@link Counter} checks what
 * it receives. After healing, all pairs must have a stream, and all sent on it must arrive.
 */
public final class StreamScenario implements Scenario {
  private final Simulation simulation;
  private final ViewOracle views;
  private final Map<NodeId, SimulatedNode> everyNode = new HashMap<>();
  private long healedAt;

  /** A scenario for one simulation. */
  public StreamScenario(Simulation simulation) {
    this.simulation = simulation;
    views = new ViewOracle(simulation, 1);
  }

  @Override
  public void boot(SimulatedNode node) {
    everyNode.put(node.id(), node);
    node.install(
        "counter", Counter.Count.class, host -> new Counter(simulation, node, host, everyNode));
    views.admit(node);
  }

  @Override
  public void startLoad() {
    // Stuck messages end a stream too, so only a quiet cluster shows whether the pings do.
    simulation.every(
        Duration.ofMillis(simulation.pick(List.of(20, 20, 1_000))),
        () -> {
          if (!simulation.nodes().isEmpty()) {
            simulation.pick(simulation.nodes()).part(Counter.class).sendSome();
          }
        });
    simulation.every(
        Duration.ofMillis(50),
        () -> simulation.nodes().forEach(node -> node.part(Counter.class).checkEndsAreSeen()));
  }

  @Override
  public void onHealed() {
    healedAt = simulation.now();
    simulation.every(
        Duration.ofMillis(200),
        () -> simulation.nodes().forEach(node -> node.part(Counter.class).sendOnEveryLane()));
  }

  @Override
  public Duration patience() {
    return Duration.ofSeconds(8);
  }

  @Override
  public void checkProgress() {
    for (SimulatedNode node : simulation.nodes()) {
      for (SimulatedNode peer : simulation.nodes()) {
        check(
            node == peer || node.part(Counter.class).hasHeardOnEveryLane(peer.id(), healedAt),
            "%s does not hear %s",
            node,
            peer);
      }
    }
  }
}
