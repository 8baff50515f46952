package dev.troupe.cluster.simulation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.Script;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The real engine on the simulated scheduler and clock. */
class SimulatedProcessesTest {
  private final Simulation simulation = start(1);
  private final Processes processes = processesOf(simulation);
  private final List<String> events = new ArrayList<>();

  @Test
  void aProcessBlocksInSimulatedTimeWhileOthersRun() {
    sleeper("slow", ofSeconds(60));
    sleeper("quick", ofSeconds(30));

    simulation.runFor(ofSeconds(59));
    assertThat(events).containsExactly("quick");
    simulation.runFor(ofSeconds(2));
    assertThat(events).containsExactly("quick", "slow");
  }

  @Test
  void aBlockedProcessWakesNeitherDuringAPauseNorAfterACrash() {
    sleeper("paused", ofSeconds(1));
    sleeper("crashed", ofSeconds(10));
    simulation.runFor(ofMillis(500));

    simulation.machine(0).node().pause(ofSeconds(5));
    simulation.runFor(ofSeconds(4));
    assertThat(events).isEmpty();
    simulation.runFor(ofSeconds(2));
    simulation.machine(0).crash();
    simulation.runFor(ofSeconds(10));

    assertThat(events).containsExactly("paused");
  }

  @Test
  void aKillCutsAWaitShort() {
    Pid<?> victim =
        processes.spawn(
            Script.of(
                _ -> {
                  try {
                    processes.sleep(ofHours(1));
                  } finally {
                    events.add("unwound");
                  }
                }));
    simulation.runFor(ofSeconds(1));

    processes.kill(victim);

    simulation.runUntil(ofMillis(100), () -> !events.isEmpty());
  }

  @Test
  void theSeedAloneDecidesTheOrderOfTurns() {
    assertThat(orderOfStarts(1)).isEqualTo(orderOfStarts(1));
    assertThat(LongStream.range(0, 40).mapToObj(SimulatedProcessesTest::orderOfStarts).distinct())
        .as("the orders of three processes")
        .hasSize(6);
  }

  private void sleeper(String name, Duration duration) {
    processes.spawn(
        Script.of(
            _ -> {
              processes.sleep(duration);
              events.add(name);
            }));
  }

  private static List<String> orderOfStarts(long seed) {
    Simulation simulation = start(seed);
    List<String> order = new ArrayList<>();
    for (String name : List.of("a", "b", "c")) {
      processesOf(simulation).spawn(Script.of(_ -> order.add(name)));
    }
    simulation.runFor(ofSeconds(1));
    return order;
  }

  private static Processes processesOf(Simulation simulation) {
    return simulation.machine(0).node().part(SimulatedProcesses.class).engine();
  }

  private static Simulation start(long seed) {
    var simulation = new Simulation(seed);
    simulation.start(
        new Scenario() {
          @Override
          public void boot(SimulatedNode node) {
            SimulatedProcesses.install(simulation, node);
          }

          @Override
          public void checkProgress() {}
        },
        1);
    return simulation;
  }
}
