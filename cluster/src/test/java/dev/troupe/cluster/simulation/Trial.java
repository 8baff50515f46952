package dev.troupe.cluster.simulation;

import java.time.Duration;
import java.util.function.Function;

/**
 * One seeded run of a scenario: load under random faults, then healing, then a demand for progress.
 *
 * @param nodes how many machines there are at first
 * @param faultsFor simulated time from the first fault that may come to the end of the last
 */
public record Trial(
    Function<Simulation, ? extends Scenario> scenario, int nodes, Duration faultsFor) {
  /**
   * Runs one seed.
   *
   * @return the simulation as it ended
   * @throws Violation if the scenario's checks fail, or a protocol throws
   */
  public Simulation run(long seed) {
    return run(new Simulation(seed));
  }

  /**
   * Runs on a simulation that has not started, which may be {@linkplain Simulation#traceTo traced}.
   */
  public Simulation run(Simulation simulation) {
    Scenario checks = scenario.apply(simulation);
    simulation.start(checks, nodes);
    checks.startLoad();
    // Some seeds disturb the very first start.
    simulation.runFor(Duration.ofSeconds(simulation.random().nextInt(4) == 0 ? 0 : 6));
    new RandomFaults(simulation, checks.faults(), faultsFor).start();
    simulation.runFor(faultsFor);
    simulation.fault("all faults have ended", "");
    checks.onHealed();
    simulation.runUntilPasses(checks.patience(), checks::checkProgress);
    Duration epilogue = checks.onRecovered();
    if (epilogue.isPositive()) {
      simulation.runFor(epilogue);
      simulation.runUntilPasses(checks.patience(), checks::checkProgress);
    }
    return simulation;
  }
}
