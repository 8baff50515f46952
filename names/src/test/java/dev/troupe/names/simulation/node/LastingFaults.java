package dev.troupe.names.simulation.node;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import java.time.Duration;
import java.util.List;

/**
 * One fault at a time, each for most of a minute. Random faults come so fast that they nearly
 * always excuse a loss; under these, the rest of the cluster has time to recover and must work.
 */
public final class LastingFaults {
  private final Simulation simulation;
  private final boolean strands;
  private Runnable repair = () -> {};
  private boolean ended;

  /** For one simulation: nodes crash, or are cut off from all the rest. */
  public LastingFaults(Simulation simulation) {
    this(simulation, false);
  }

  private LastingFaults(Simulation simulation, boolean strands) {
    this.simulation = simulation;
    this.strands = strands;
  }

  /**
   * Each fault strands one node instead: it keeps its links to only one or two others. So it may
   * reach a name's holder, but none of the replicas that could say where that is.
   */
  static LastingFaults stranding(Simulation simulation) {
    return new LastingFaults(simulation, true);
  }

  /** Draws the first fault in a few seconds. */
  public void start() {
    simulation.after(seconds(2, 10), this::strike);
  }

  /** Repairs the present fault, and draws no more. */
  public void end() {
    ended = true;
    repair();
  }

  private void strike() {
    if (ended) {
      return;
    }
    List<Machine> machines = simulation.shuffled(simulation.machines());
    Machine[] few = machines.stream().limit(machines.size() < 5 ? 1 : 2).toArray(Machine[]::new);
    Machine[] half = machines.stream().limit(machines.size() / 2).toArray(Machine[]::new);
    switch (strands ? 3 : simulation.random().nextInt(3)) {
      case 0 -> repair = simulation.network().isolate(few)::heal;
      case 1 -> repair = simulation.network().isolate(half)::heal;
      case 3 -> {
        var lost = machines.stream().skip(simulation.random().nextInt(2, 4)).toList();
        repair = simulation.network().cut(List.of(machines.subList(0, 1), lost))::heal;
      }
      default -> {
        List<Machine> victims = List.of(few).stream().filter(Machine::isRunning).toList();
        victims.forEach(Machine::crash);
        repair =
            () ->
                victims.stream()
                    .filter(it -> !it.isRetired() && !it.isRunning())
                    .forEach(Machine::start);
      }
    }
    simulation.count("lasting faults");
    simulation.after(
        seconds(35, 55),
        () -> {
          repair();
          start();
        });
  }

  private void repair() {
    repair.run();
    repair = () -> {};
  }

  private Duration seconds(int least, int most) {
    return Duration.ofMillis(simulation.random().nextInt(1_000 * least, 1_000 * most));
  }
}
