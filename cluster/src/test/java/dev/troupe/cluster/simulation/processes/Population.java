package dev.troupe.cluster.simulation.processes;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.runtime.Engine;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;

/** Keeps a few {@link Correspondent}s running on each node, and kills one now and then. */
public final class Population {
  private static final int PER_NODE = 3;

  private final Simulation simulation;
  private final History history;
  private final BiFunction<SimulatedNode, Duration, Correspondent> behaviors;
  private final Duration pace;
  private long healedAt;

  /** {@code behaviors} makes a process for a node and a pace. */
  public Population(History history, BiFunction<SimulatedNode, Duration, Correspondent> behaviors) {
    this.simulation = history.simulation;
    this.history = history;
    this.behaviors = behaviors;
    // Traffic hides some faults and shows others, so some runs are nearly idle.
    pace = Duration.ofMillis(simulation.pick(List.of(60, 150, 150, 1_000)));
  }

  /** The mean time between the actions of one process. */
  public Duration pace() {
    return pace;
  }

  /** Starts the load. */
  public void start() {
    simulation.every(Duration.ofMillis(200), () -> simulation.nodes().forEach(this::replenish));
    simulation.every(Duration.ofSeconds(2), this::killOne);
  }

  /** The last fault has ended. */
  public void onHealed() {
    healedAt = simulation.now();
  }

  /** Throws until the history has judged all that was sent up to so long after the healing. */
  public void checkJudged(Duration afterHealing) {
    history.checkJudgedUpTo(healedAt + afterHealing.toNanos());
  }

  private void replenish(SimulatedNode node) {
    long running = history.living().stream().filter(it -> it.node == node && !it.isKept).count();
    if (running < PER_NODE && !node.isPaused()) {
      node.execute(() -> engineOf(node).spawn(behaviors.apply(node, pace)));
    }
  }

  private void killOne() {
    List<Participant> victims = history.living().stream().filter(it -> !it.isKept).toList();
    if (!victims.isEmpty()) {
      Participant victim = simulation.pick(victims);
      SimulatedNode killer = simulation.pick(victims).node;
      killer.execute(() -> engineOf(killer).kill(victim.pidOn(killer)));
    }
  }

  private static Engine engineOf(SimulatedNode node) {
    return node.part(SimulatedProcesses.class).engine();
  }
}
