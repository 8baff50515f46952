package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.WriteOutcome;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write begins just as all its homes are cut off. Its node reaches two others throughout. */
class TwoCutsTest {
  private static final String KEY = "on";

  private final Simulation simulation = new Simulation(1);

  @Test
  void itIsAcknowledgedAlthoughASecondCutTakesAStandIn() {
    assertThat(write(true)).isInstanceOf(WriteOutcome.Acknowledged.class);
  }

  @Test
  void control_itIsAcknowledgedAfterOneCut() {
    assertThat(write(false)).isInstanceOf(WriteOutcome.Acknowledged.class);
  }

  private WriteOutcome write(boolean cutsAgain) {
    new TimedCluster(simulation, 64).start(8);
    simulation.runFor(Duration.ofSeconds(10));
    List<String> homes = StateCluster.state(simulation.machine(0).node()).homes(KEY);
    List<Machine> others =
        simulation.machines().stream().filter(it -> !homes.contains(it.name())).toList();

    simulation.network().isolate(homes.stream().map(simulation::machine).toArray(Machine[]::new));
    var outcome = StateCluster.state(others.getFirst().node()).flag(KEY).enable().outcome();
    simulation.runFor(Duration.ofMillis(1700));
    if (cutsAgain) {
      simulation.network().isolate(others.get(1), others.get(2));
    }
    simulation.runUntil(Duration.ofSeconds(10), outcome::isDone);
    return outcome.join();
  }
}
