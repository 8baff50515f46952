package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.Saved;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.state.disk.MemoryStorage.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** D1300. Of five nodes two are silent, and a third starts again. */
class OwnDiskStoriesTest {
  private static final int COUNTERS = 32;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, ofMinutes(10), this::declare);
  private final List<Integer> found = new ArrayList<>();
  private int saved;

  @BeforeEach
  void start() {
    simulation.start(cluster, 5);
    cluster.awaitReady();
    countAll(0);
  }

  @Test
  void eachOfThreeSurvivorsMayRestartOnItsOwnDisk() {
    IntStream.range(0, COUNTERS)
        .forEach(id -> cluster.await(cluster.node(0).state().counter("s" + id).increment()));
    List.of(3, 4).forEach(node -> cluster.machine(node).retire());
    simulation.runFor(ofSeconds(10));

    for (int node : List.of(2, 0, 1, 2)) {
      restart(cluster.machine(node), _ -> {});

      countAll(node);
      for (int id = 0; id < COUNTERS; id++) {
        assertThat(cluster.await(cluster.node(node).state().counter("s" + id).read())).isEqualTo(1);
      }
    }
  }

  @Test
  void aSnapshotFromBeforeItsLastStartProvesNothing() {
    Machine third = cluster.machine(2);
    restart(third, Machine::backUpDisk);

    saveWithoutTheFirstTwoAndThen(() -> restart(third, Machine::restoreOldDisk));
  }

  @Test
  void norDoesOneFromBeforeTheCutThatKeptItsLastStartFromTheOthers() {
    Machine third = cluster.machine(2);
    third.backUpDisk();
    var cut = simulation.network().isolate(cluster.machine(0), cluster.machine(1));
    restart(third, _ -> {});
    countAll(2);

    third.kill();
    cut.heal();
    waitForTheLastTwoAfter(() -> restart(third, Machine::restoreOldDisk));
  }

  @Test
  void norDoesOneThatOnlyLacksTheLastSaves() {
    Machine third = cluster.machine(2);

    saveWithoutTheFirstTwoAndThen(() -> restart(third, Machine::restoreOldDisk), third::backUpDisk);
  }

  @Test
  void norItsOwnDiskIfTheLogsOnItAreDamaged() {
    saveWithoutTheFirstTwoAndThen(
        () -> restart(cluster.machine(2), it -> LogDisk.of(it).become(Condition.DAMAGED)));
  }

  @Test
  void norAnyDiskAfterAPowerCut() {
    saveWithoutTheFirstTwoAndThen(
        () -> {
          cluster.machine(2).crash();
          restart(cluster.machine(2), _ -> {});
        });
  }

  private void saveWithoutTheFirstTwoAndThen(Runnable restart) {
    saveWithoutTheFirstTwoAndThen(restart, () -> {});
  }

  private void saveWithoutTheFirstTwoAndThen(Runnable restart, Runnable beforeTheSaves) {
    var cut = simulation.network().isolate(cluster.machine(0), cluster.machine(1));
    simulation.runFor(ofSeconds(20));
    beforeTheSaves.run();
    countAll(2);
    cut.heal();
    waitForTheLastTwoAfter(restart);
  }

  private void waitForTheLastTwoAfter(Runnable restart) {
    var cut = simulation.network().isolate(cluster.machine(3), cluster.machine(4));
    restart.run();
    send(0, saved);
    simulation.runFor(ofSeconds(20));
    assertThat(found).as("what entities have loaded meanwhile").isEmpty();

    cut.heal();
    simulation.runFor(ofSeconds(40));
    assertThat(found).isSubsetOf(saved);
    countAll(0);
  }

  private void restart(Machine machine, Consumer<Machine> meanwhile) {
    if (machine.isRunning()) {
      machine.kill();
    }
    meanwhile.accept(machine);
    machine.start();
    simulation.runFor(ofSeconds(25));
  }

  private void countAll(int from) {
    send(from, saved + 1);
    simulation.runFor(ofSeconds(3));
    assertThat(found).hasSize(COUNTERS).containsOnly(saved++);
  }

  private void send(int from, int number) {
    found.clear();
    for (int id = 0; id < COUNTERS; id++) {
      var _ = cluster.node(from).<Integer>kept("counter", "c" + id).sendTracked(number);
    }
  }

  private void declare(WholeNode node) {
    SavingNode.install(simulation, node)
        .keepSaved("counter", Integer.class, 0, this::counter, KeepAliveOptions.DEFAULT);
  }

  private Behavior<Integer> counter(Saved<Integer> last) {
    return (_, number) -> {
      found.add(last.get());
      var _ = last.save(number);
    };
  }
}
