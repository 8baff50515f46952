package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.log.Saved;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.names.Kept;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.state.disk.MemoryStorage.Condition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heads of cleared entities leave the disks of five simulated nodes, and nothing else does. */
class SweepStoriesTest {
  private static final Duration PERIOD = ofSeconds(10);
  private static final long READ = -1;
  private static final long CLEAR = 0;

  record Put(long value, Pid<Long> reply) {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, ofMinutes(10), this::declare);

  @BeforeEach
  void start() {
    simulation.start(cluster, 5);
    cluster.awaitReady();
  }

  @Test
  void onlyTheHeadsThatHaveAStateStay() {
    put("saved", 1);
    put("cleared", 2);
    put("cleared", CLEAR);
    put("started", READ);

    sweep();

    assertThat(simulation.machines()).allMatch(it -> LogDisk.of(it).entries().size() == 1);
    assertThat(List.of(reload("saved"), reload("cleared"))).containsExactly(1L, CLEAR);
  }

  @Test
  void processesThatRunThroughSweepsSaveOn() {
    put("saved", 1);
    put("started", READ);

    sweep();

    assertThat(List.of(put("saved", 2), put("started", 3))).containsExactly(2L, 3L);
    assertThat(List.of(reload("saved"), reload("started"))).containsExactly(2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDiskDoesNotBringBackWhatWasCleared(boolean inAPowerCut) {
    put("saved", 1);
    put("cleared", 2);
    sweep();
    cluster.machine(1).backUpDisk();
    put("cleared", CLEAR);
    List.of("saved", "cleared").forEach(id -> cluster.await(entity(id).stop()));
    sweep();

    List<Machine> down = inAPowerCut ? simulation.machines() : simulation.machines().subList(1, 2);
    down.forEach(Machine::crash);
    cluster.machine(1).restoreOldDisk();
    down.forEach(Machine::start);
    cluster.awaitReady();
    sweep();

    assertThat(simulation.machines()).allMatch(it -> LogDisk.of(it).entries().size() == 1);
    assertThat(List.of(reload("saved"), reload("cleared"))).containsExactly(1L, CLEAR);
  }

  /** S240. */
  @Test
  void noSweepWritesOverTheOnlyCopyWhileALossIsNotAccepted() {
    put("saved", 1);
    cluster.await(entity("saved").stop());
    sweep();
    cluster.machine(1).backUpDisk();
    simulation.machines().forEach(it -> LogDisk.of(it).become(Condition.DAMAGED));
    sweep();

    cluster.machine(1).crash();
    cluster.machine(1).restoreOldDisk();
    cluster.machine(1).start();
    sweep();

    assertThat(LogDisk.of(cluster.machine(1)).entries()).anyMatch(it -> !it.head().isBlank());
  }

  private void sweep() {
    simulation.runFor(PERIOD.multipliedBy(3));
  }

  private void declare(WholeNode node) {
    node.cluster().register(Put.class);
    var settings = new LogSettings(Group.HOMES, Long.MAX_VALUE, "sweeping", PERIOD);
    SavingNode.install(simulation, node, settings)
        .keepSaved("cell", Long.class, CLEAR, SweepStoriesTest::cell);
  }

  private static Behavior<Put> cell(Saved<Long> saved) {
    return (self, put) -> {
      if (put.value() == READ) {
        put.reply().send(saved.get());
      } else {
        self.onComplete(
            put.value() == CLEAR ? saved.clear() : saved.save(put.value()), put.reply()::send);
      }
    };
  }

  private Kept<Put> entity(String id) {
    return cluster.node(0).kept("cell", id);
  }

  private long reload(String id) {
    cluster.await(entity(id).stop());
    return put(id, READ);
  }

  private long put(String id, long value) {
    var done = new CompletableFuture<Outcome<Long>>();
    Behavior<Long> asker =
        (self, _) ->
            self.<Put, Long>ask(
                entity(id), it -> new Put(value, it), ofSeconds(30), done::complete);
    cluster.node(0).processes().spawn(asker).send(value);
    if (cluster.await(done) instanceof Outcome.Replied<Long>(Long reply)) {
      return reply;
    }
    throw new AssertionError(done.join());
  }
}
