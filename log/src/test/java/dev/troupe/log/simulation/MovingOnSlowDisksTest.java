package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.Saved;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The next owner of an entity with saved state claims its name, and opens its log while mail waits.
 */
class MovingOnSlowDisksTest {
  /** For each message, the number that had been saved before it, and then its own. */
  private final List<List<Integer>> handled = new ArrayList<>();

  private int starts;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void nothingIsLostAndNoSenderWaitsForTheDisks(long seed) {
    SimulatedCluster cluster = start(seed);
    Simulation simulation = cluster.simulation();
    Kept<Integer> counter = cluster.node(0).kept("counter", "main");
    simulation.machines().forEach(machine -> machine.slowDisk(ofMinutes(5)));
    for (int number = 1; number <= 40; number++) {
      if (number % 4 == 0) {
        var _ = counter.moveTo("n" + (1 + number / 4 % 4));
      }
      simulation.runFor(ofMillis(1800));
      CompletableFuture<Pid<Integer>> sent = counter.sendTracked(number);
      simulation.runFor(ofMillis(1200));
      assertThat(sent).isCompleted();
    }
    simulation.runFor(ofSeconds(30));

    assertThat(starts).isGreaterThan(8);
    assertThat(handled)
        .isEqualTo(IntStream.range(0, 40).mapToObj(last -> List.of(last, last + 1)).toList());
  }

  @Test
  void anOpeningThatFailsIsSignalledAndKeepsTheState() {
    SimulatedCluster cluster = start(1);
    Simulation simulation = cluster.simulation();
    Kept<Integer> counter = cluster.node(0).kept("counter", "main");
    cluster.await(counter.sendTracked(1));
    simulation.runFor(ofSeconds(1));
    simulation.machines().forEach(machine -> machine.hangDisk(ofSeconds(12)));
    cluster.await(counter.moveTo("n2"));
    Pid<Integer> successor = cluster.await(counter.sendTracked(2));
    var down = cluster.node(0).processes().whenDown(successor);
    simulation.runFor(ofSeconds(6));
    assertThat(down).isCompletedWithValue(Reason.NO_CONNECTION);

    simulation.runFor(ofSeconds(20));
    cluster.await(counter.sendTracked(3));
    simulation.runFor(ofSeconds(2));
    assertThat(handled).containsExactly(List.of(0, 1), List.of(1, 3));
  }

  /** S431. It merged only 16 shards at a time. */
  @Test
  void aNodeThatRestartsOnASlowDiskSoonVotesInAllItsShards() {
    var simulation = new Simulation(1);
    var cluster =
        new SimulatedCluster(simulation, 512, ofMinutes(10), node -> declare(simulation, node));
    simulation.start(cluster, 5);
    cluster.awaitReady();
    cluster.await(cluster.node(0).<Integer>kept("counter", "main").sendTracked(1));
    simulation.runFor(ofSeconds(5));

    cluster.machine(4).kill();
    cluster.machine(4).slowDisk(ofMinutes(5));
    cluster.machine(4).start();
    simulation.runFor(ofSeconds(35));

    assertThat(cluster.machine(4).node().part(LogService.class).whenReady()).isCompleted();
  }

  private SimulatedCluster start(long seed) {
    var simulation = new Simulation(seed);
    var cluster =
        new SimulatedCluster(simulation, ofMinutes(10), node -> declare(simulation, node));
    simulation.start(cluster, 5);
    cluster.awaitReady();
    cluster.await(cluster.node(1).kept("counter", "main").start(Placement.NEAR_CALLER));
    return cluster;
  }

  private void declare(Simulation simulation, WholeNode node) {
    SavingNode.install(simulation, node)
        .keepSaved("counter", Integer.class, 0, Counter::new, KeepAliveOptions.DEFAULT);
  }

  private final class Counter implements Behavior<Integer> {
    private final Saved<Integer> last;

    Counter(Saved<Integer> last) {
      this.last = last;
      starts++;
    }

    @Override
    public void onMessage(Context<Integer> self, Integer number) {
      handled.add(List.of(last.get(), number));
      var _ = last.save(number);
    }
  }
}
