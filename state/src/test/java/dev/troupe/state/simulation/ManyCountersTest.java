package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.State;
import dev.troupe.state.disk.MemoryStorage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A counter has one row for each start of a node that has added to it. */
class ManyCountersTest {
  private final Simulation simulation = new Simulation(1);

  /** S14. A node has room for 100,000 shares on its heap. */
  @Test
  void incrementsAddNoRowsHoweverManyCountersANodeUses() {
    assertThat(rowsAfterTwoRounds(101_000)).isEqualTo(101_000);
  }

  @Test
  void control_theyAddNoneIfItUsesFew() {
    assertThat(rowsAfterTwoRounds(5_000)).isEqualTo(5_000);
  }

  /**
   * The shares that have no room lie on disk, so there is no limit to them, and none on the heap.
   */
  @Test
  void whatIsKeptOfThemOnDiskGoesAtTheNextStart() {
    Machine machine = start();
    addTo(0, 103_000, 103_000);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(notesOn(machine)).isEqualTo(3_000);

    machine.kill();
    machine.start();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(notesOn(machine)).isZero();
    addTo(0, 1_000, 103_000);
    assertThat(await(state().counter("unread/0").read())).isEqualTo(2);
  }

  /** The disk still has the older total of a share that has woken and had to make room again. */
  @Test
  void aShareNeverWakesWithAnOlderTotalAfterTheDiskHasFailed() {
    var cluster = new StateCluster(simulation, 1);
    simulation.start(cluster, 2);
    simulation.runFor(Duration.ofSeconds(3));
    addTo(0, 102_000, 101_000);
    SimulatedStorage storage = SimulatedStorage.of(simulation.machine(0));

    storage.become(MemoryStorage.Condition.FULL);
    addTo(200_000, 301_000, Integer.MAX_VALUE);
    storage.become(MemoryStorage.Condition.SOUND);
    simulation.runUntilPasses(Duration.ofSeconds(60), cluster::checkProgress);
    await(state().counter("unread/0").increment());
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(await(state().counter("unread/0").read())).isEqualTo(3);
  }

  private static int notesOn(Machine machine) {
    var notes = new AtomicInteger();
    SimulatedStorage.of(machine)
        .scan(new byte[] {'x'}, new byte[] {'y'}, (_, _) -> notes.incrementAndGet() > 0);
    return notes.get();
  }

  private Machine start() {
    simulation.start(new StateCluster(simulation, 1), 1);
    simulation.runFor(Duration.ofSeconds(3));
    return simulation.machine(0);
  }

  private State state() {
    return StateCluster.state(simulation.machine(0).node());
  }

  private void addTo(int from, int to, int counters) {
    for (int first = from; first < to; first += 1_000) {
      await(
          CompletableFuture.allOf(
              IntStream.range(first, first + 1_000)
                  .mapToObj(user -> state().counter("unread/" + user % counters).increment())
                  .toArray(CompletableFuture<?>[]::new)));
    }
  }

  private long rowsAfterTwoRounds(int counters) {
    start();
    State state = state();
    addTo(0, 2 * counters, counters);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(await(state.counter("unread/0").read())).isEqualTo(2);
    long rows = state.metrics().rows();

    // This share has just had to make room, if any had. A reset closes it all the same.
    await(state.counter("unread/1").reset());
    simulation.runFor(Duration.ofSeconds(5));
    await(state.counter("unread/1").increment());
    assertThat(await(state.counter("unread/1").read())).isEqualTo(1);
    return rows;
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(10), future::isDone);
    return future.join();
  }
}
