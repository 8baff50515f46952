package dev.troupe.cluster.simulation.streams;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Random faults show that streams end when they must. These show that they end only then. */
class StreamScenarioTest {
  @Test
  void resetsEndNoStream() {
    assertNoStreamEnds((simulation, victim) -> simulation.network().reset(victim));
  }

  @Test
  void pausesOfASecondAndAHalfEndNoStream() {
    assertNoStreamEnds((_, victim) -> victim.node().pause(ofMillis(1_500)));
  }

  @Test
  void cutsOfASecondAndAHalfEndNoStream() {
    assertNoStreamEnds(
        (simulation, victim) ->
            simulation.after(ofMillis(1_500), simulation.network().isolate(victim)::heal));
  }

  @Test
  void oneWayCutsOfASecondAndAHalfEndNoStream() {
    assertNoStreamEnds(
        (simulation, victim) -> {
          var cut = simulation.network().cutOneWay(List.of(victim), simulation.machines());
          simulation.after(ofMillis(1_500), cut::heal);
        });
  }

  private static void assertNoStreamEnds(BiConsumer<Simulation, Machine> fault) {
    for (int seed = 0; seed < 20; seed++) {
      var simulation = new Simulation(seed);
      var scenario = new StreamScenario(simulation);
      simulation.start(scenario, 4);
      scenario.startLoad();
      for (int round = 0; round < 5; round++) {
        simulation.runFor(ofMillis(simulation.random().nextInt(4_000, 5_000)));
        fault.accept(simulation, simulation.pick(simulation.machines()));
      }
      simulation.runFor(ofSeconds(5));

      assertThat(simulation.counts()).as("seed " + seed).containsOnlyKeys("messages received");
    }
  }
}
