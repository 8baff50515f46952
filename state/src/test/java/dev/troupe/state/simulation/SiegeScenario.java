package dev.troupe.state.simulation;

import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The loads and checks of {@link StateScenario}, under faults that aim at one shard at a time. Most
 * of its checks bite only on what was written before a calm, and faults that fall at random seldom
 * follow a calm with the four or five blows to one group that a wrong answer takes.
 */
public final class SiegeScenario extends StateScenario {
  private final Siege siege;
  private final SecondThoughts secondThoughts;
  private final SecondHands secondHands;

  /** A scenario for one simulation. */
  public SiegeScenario(Simulation simulation) {
    super(simulation);
    siege = new Siege(simulation, seats, this::mayLoseDisk);
    secondThoughts = new SecondThoughts(clients);
    secondHands = new SecondHands(clients, siege);
  }

  @Override
  public Set<Fault> faults() {
    return EnumSet.of(Fault.RESET, Fault.JOIN, Fault.DRAIN);
  }

  @Override
  public void startLoad() {
    super.startLoad();
    simulation.every(Duration.ofMillis(300), () -> siege.beginIfCalmSince(restedAt));
    simulation.every(Duration.ofMillis(60), this::act);
    simulation.every(Duration.ofMillis(60), this::lendAHand);
    simulation.every(Duration.ofMillis(300), this::askEachReplica);
  }

  /** A siege needs a cluster at rest, and makes cuts of its own. */
  @Override
  void startCuts() {}

  @Override
  public Duration onRecovered() {
    return Duration.ZERO;
  }

  private void act() {
    if (siege.isUnderWay() && !simulation.nodes().isEmpty()) {
      var node = simulation.pick(simulation.nodes());
      node.execute(() -> secondThoughts.act(node));
    }
  }

  private void lendAHand() {
    if (!siege.isLifted() && !simulation.nodes().isEmpty()) {
      var node = simulation.pick(simulation.nodes());
      node.execute(() -> secondHands.act(node));
    }
  }

  /** A replica may answer wrongly for only a moment, and to itself alone. */
  private void askEachReplica() {
    if (siege.isUnderWay()) {
      for (SimulatedNode node : simulation.nodes()) {
        node.execute(() -> askIfHome(node, siege.key()));
      }
    }
  }

  private void askIfHome(SimulatedNode node, String key) {
    String name = node.machine().name();
    if (node.view()
        .filter(view -> view.group(view.shardOf(key)).homes().contains(name))
        .isPresent()) {
      sets.read(state(node).replica(name), key);
    }
  }

  @Override
  public void onHealed() {
    super.onHealed();
    siege.lift();
  }

  @Override
  CompletableFuture<?> startSurvey() {
    return CompletableFuture.allOf(
        super.startSurvey(), secondThoughts.survey(), secondHands.survey());
  }
}
