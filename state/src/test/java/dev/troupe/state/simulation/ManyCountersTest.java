package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** docs/state.md: "A counter has one row for each start of a node that has added to it." */
class ManyCountersTest {
  private final Simulation simulation = new Simulation(1);

  /** S14. A node remembers 100,000 shares, and opens a new one for any other counter. */
  @Test
  void incrementsAddNoRowsHoweverManyCountersANodeUses() {
    assertThat(rowsAfterTwoRounds(101_000)).isEqualTo(101_000);
  }

  @Test
  void control_theyAddNoneIfItUsesFew() {
    assertThat(rowsAfterTwoRounds(5_000)).isEqualTo(5_000);
  }

  private long rowsAfterTwoRounds(int counters) {
    var cluster = new StateCluster(simulation, 1);
    simulation.start(cluster, 1);
    simulation.runFor(Duration.ofSeconds(3));
    State state = StateCluster.state(simulation.machine(0).node());
    for (int first = 0; first < 2 * counters; first += 1_000) {
      CompletableFuture<?> all =
          CompletableFuture.allOf(
              IntStream.range(first, first + 1_000)
                  .mapToObj(user -> state.counter("unread/" + user % counters).increment())
                  .toArray(CompletableFuture<?>[]::new));
      simulation.runUntil(Duration.ofSeconds(10), all::isDone);
      all.join();
    }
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
