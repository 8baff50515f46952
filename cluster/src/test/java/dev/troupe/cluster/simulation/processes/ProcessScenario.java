package dev.troupe.cluster.simulation.processes;

import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.ViewOracle;
import java.time.Duration;

/**
 * Real processes over remote pids. They send, call, link, monitor, stop and are killed, and the
 * {@link History} holds what they see to P1 and P2, while the faults last and after.
 */
public final class ProcessScenario implements Scenario {
  private final Simulation simulation;
  private final ViewOracle views;
  private final Population population;

  /** A scenario for one simulation. */
  public ProcessScenario(Simulation simulation) {
    this.simulation = simulation;
    views = new ViewOracle(simulation, 1);
    var history = new History(simulation, new World() {});
    population = new Population(history, (node, pace) -> new Correspondent(history, node, pace));
  }

  @Override
  public void boot(SimulatedNode node) {
    SimulatedProcesses.install(simulation, node).remote().register(Message.class);
    views.admit(node);
  }

  @Override
  public void startLoad() {
    population.start();
  }

  @Override
  public void onHealed() {
    population.onHealed();
  }

  @Override
  public void checkProgress() {
    population.checkJudged(Duration.ofSeconds(10));
  }
}
