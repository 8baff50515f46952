package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Pid;
import org.junit.jupiter.api.Test;

/** N1070. */
class SlowLoadTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, ofMinutes(10), this::declare);
  private int starts;

  @Test
  void whereIsFindsAnEntityThatWasReachedWhileItsStateIsLoading() {
    simulation.start(cluster, 3);
    cluster.awaitReady();
    simulation.network().delay(cluster.machine(0), ofMillis(80));
    Kept<Object> box = cluster.node(0).kept("box", "one");

    Pid<Object> reached = cluster.await(box.reach());

    assertThat(starts).isZero();
    assertThat(cluster.await(box.whereIs())).contains(reached);
  }

  private void declare(WholeNode node) {
    var logs = SavingNode.install(simulation, node);
    if (node.simulated().machine().index() == 0) {
      logs.keepSaved(
          "box",
          Long.class,
          0L,
          _ -> {
            starts++;
            return (_, _) -> {};
          },
          KeepAliveOptions.DEFAULT);
    }
  }
}
