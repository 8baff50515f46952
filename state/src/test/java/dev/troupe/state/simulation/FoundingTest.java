package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FoundingTest {
  @Test
  void aDeathAsTheClusterIsFoundedLeavesEveryShardReadable() {
    var simulation = new Simulation(1);
    simulation.start(new StateCluster(simulation, Group.HOMES), 3);
    var survivor = simulation.machine(1).node();
    simulation.machine(0).crash();
    simulation.runFor(Duration.ofSeconds(5));

    var read = StateCluster.state(survivor).set("key", String.class).read();
    simulation.runUntil(Duration.ofSeconds(60), read::isDone);

    assertThat(read.join()).isEmpty();
  }
}
