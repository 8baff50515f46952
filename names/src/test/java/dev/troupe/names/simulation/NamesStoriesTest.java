package dev.troupe.names.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.wire.Keys;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Faults that must not cost a living holder its name, while all nodes race. */
class NamesStoriesTest {
  @Test
  void losingAnyTwoOfFiveStopsNoHolderElsewhere() {
    LongStream.range(0, 300)
        .parallel()
        .forEach(
            seed -> {
              var simulation = new Simulation(seed);
              racing(simulation, 5);
              List<Machine> victims = simulation.shuffled(simulation.machines()).subList(0, 2);

              // In the very middle of a race, when grants are split between rivals.
              long held = count(simulation, "names held");
              simulation.runUntil(
                  Duration.ofSeconds(30), () -> count(simulation, "names held") > held);
              victims.forEach(Machine::crash);
              simulation.runFor(Duration.ofSeconds(4));

              assertThat(count(simulation, "names lost")).as("seed %d", seed).isZero();
            });
  }

  @Test
  void aClusterGrowsFromOneNodeToSevenUnderItsHolders() {
    for (long seed = 0; seed < 5; seed++) {
      var simulation = new Simulation(seed);
      NamesScenario scenario = racing(simulation, 1);

      for (int joined = 0; joined < 6; joined++) {
        simulation.join();
        simulation.runFor(Duration.ofSeconds(6));
      }
      simulation.runFor(Duration.ofSeconds(20));

      assertThat(simulation.machine(0).node().view().orElseThrow().group(0).seats()).hasSize(5);
      checkNobodyWasHurt(simulation, scenario);
    }
  }

  @Test
  void nodesLeaveAndRestartInTurnUnderTheirHolders() {
    for (long seed = 0; seed < 5; seed++) {
      var simulation = new Simulation(seed);
      NamesScenario scenario = racing(simulation, 6);

      for (Machine machine : simulation.machines()) {
        machine.kill();
        machine.start();
        simulation.runFor(Duration.ofSeconds(8));
      }
      for (int node = 5; node >= 3; node--) {
        Machine machine = simulation.machine(node);
        scenario.drain(machine.node());
        simulation.runUntil(Duration.ofSeconds(90), machine::isRetired);
      }

      checkNobodyWasHurt(simulation, scenario);
    }
  }

  @Test
  void aStallOfOneAndAHalfSecondsStopsNoHolder() {
    for (long seed = 0; seed < 10; seed++) {
      var simulation = new Simulation(seed);
      NamesScenario scenario = racing(simulation, 5);

      simulation.machine(0).node().pause(Duration.ofMillis(1500));
      simulation.runFor(Duration.ofSeconds(3));
      var cut = simulation.network().isolate(simulation.machine(1));
      simulation.runFor(Duration.ofMillis(1500));
      cut.heal();

      checkNobodyWasHurt(simulation, scenario);
    }
  }

  @Test
  void aNodeThatIsTenSecondsBehindWithItsWorkKeepsItsNames() {
    LongStream.rangeClosed(1, 40).parallel().forEach(NamesStoriesTest::fallTenSecondsBehind);
  }

  private static void fallTenSecondsBehind(long seed) {
    var simulation = new Simulation(seed);
    var scenario = new NamesScenario(simulation);
    simulation.start(scenario, 5);
    simulation.runFor(Duration.ofSeconds(6));
    SimulatedNode starved = simulation.machine(0).node();
    NamesProtocol protocol = NamesLoad.protocolOf(starved);
    protocol.rpc.soon(() -> protocol.locator.start("sheep/1", Placement.NEAR_CALLER, _ -> {}));
    simulation.runUntil(
        Duration.ofSeconds(5), () -> count(simulation, "kept processes spawned") > 0);

    long start = simulation.now();
    int[] left = {30_000};
    for (int i = 0; i < left[0]; i++) {
      protocol.rpc.soon(
          () -> {
            left[0]--;
            starved.pause(Duration.ofMillis(100));
            // The network's thread gets one turn between pauses, or no renewal could be sure to
            // leave.
            starved.holdUp(NamesProtocol.NAME, Duration.ofMillis(101));
          });
    }
    simulation.runUntil(Duration.ofSeconds(60), () -> left[0] == 0);

    assertThat(Duration.ofNanos(simulation.now() - start)).isGreaterThan(Duration.ofSeconds(10));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(count(simulation, "names lost")).as("seed %d", seed).isZero();
    assertThat(count(simulation, "kept processes spawned")).isOne();
  }

  @Test
  void aJoinerThatIsSlowToStartStillGetsItsShare() {
    var simulation = new Simulation(1);
    NamesScenario scenario = racing(simulation, 3);
    simulation.runFor(Duration.ofSeconds(100));
    checkNobodyWasHurt(simulation, scenario);
    long all = simulation.nodes().stream().mapToLong(NamesStoriesTest::keptOn).sum();

    SimulatedNode joiner = simulation.join().node();
    simulation.runUntil(Duration.ofSeconds(10), () -> keptOn(joiner) > 0);
    joiner.pause(Duration.ofSeconds(2));
    simulation.runFor(Duration.ofSeconds(25));

    assertThat(keptOn(joiner)).isBetween(all / 4 - 2, all / 4 + 4);
  }

  private static long keptOn(SimulatedNode node) {
    return NamesLoad.protocolOf(node).directory.residents().stream()
        .filter(resident -> Keys.isKept(resident.name()))
        .count();
  }

  private static NamesScenario racing(Simulation simulation, int nodes) {
    var scenario = new NamesScenario(simulation);
    simulation.start(scenario, nodes);
    scenario.startLoad();
    simulation.runFor(Duration.ofSeconds(6));
    return scenario;
  }

  private static void checkNobodyWasHurt(Simulation simulation, NamesScenario scenario) {
    scenario.onHealed();
    simulation.runUntilPasses(scenario.patience(), scenario::checkProgress);
    assertThat(count(simulation, "names lost")).isZero();
  }

  private static long count(Simulation simulation, String what) {
    return simulation.counts().getOrDefault(what, 0L);
  }
}
