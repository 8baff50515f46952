package dev.troupe.state.simulation;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.simulation.TimedCluster.Costs;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** S6. A home that has no room to answer a write's question has not said that it holds nothing. */
class CrowdedHomesTest {
  private static final int REGISTERS = 120;

  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster = new TimedCluster(simulation, 1);

  /** Each set fetches the old value, and the homes cannot hand out all of those in time. */
  @Test
  void aSetReplacesTheOldValueHoweverManyLargeOnesAreSetAtOnce() {
    cluster.start(3);
    for (int i = 0; i < REGISTERS; i++) {
      await(register(0, i).set("x".repeat(900_000)));
    }
    simulation
        .machines()
        .forEach(home -> cluster.costs.put(home.name(), new Costs(ZERO, ofMillis(700), ZERO)));

    List<CompletableFuture<?>> writes =
        IntStream.range(0, REGISTERS)
            .<CompletableFuture<?>>mapToObj(i -> register(1, i).set("new").retrying(ofSeconds(60)))
            .toList();
    writes.forEach(this::await);

    for (int i = 0; i < REGISTERS; i++) {
      assertThat(await(register(2, i).read()).size()).as("values of register %d", i).isOne();
    }
  }

  private SharedRegister<Object> register(int machine, int number) {
    return StateCluster.state(simulation.machine(machine).node())
        .register("document" + number, Object.class);
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(60), future::isDone);
    return future.join();
  }
}
