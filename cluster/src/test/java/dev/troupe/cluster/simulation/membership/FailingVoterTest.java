package dev.troupe.cluster.simulation.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.MembershipScenario.Setup;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five voters, of which one has a disk that hangs. The zones are 0 and 3, 1 and 4, and 2 alone. */
class FailingVoterTest {
  private final Simulation simulation = new Simulation(1);
  private final MembershipScenario scenario =
      new MembershipScenario(simulation, new Setup(64, ofSeconds(60), ofSeconds(3), true));

  @BeforeEach
  void form() {
    simulation.start(scenario, 5);
    simulation.runUntilPasses(ofSeconds(5), scenario::checkProgress);
    simulation.runFor(ofSeconds(4));
  }

  /** L13. Two of three sound voters would have been in one zone. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theLossOfAZoneIsBorneOnceTheDiskWorksAgain(int zone) {
    simulation.machine(2).hangDisk(ofSeconds(45));
    simulation.runFor(ofSeconds(40));
    machines(zone, zone + 3).forEach(Machine::crash);
    simulation.runFor(ofSeconds(20));

    Machine survivor = simulation.machine(1 - zone);
    assertThat(survivor.node().part(Membership.class).status().leader()).isPresent();
    simulation.runUntil(
        ofSeconds(120), () -> survivor.node().view().orElseThrow().members().size() == 3);
  }

  /** L13. */
  @Test
  void theFiveStayWhileOneMoreIsSilent() {
    simulation.machine(2).hangDisk(ofSeconds(600));
    simulation.runFor(ofSeconds(40));
    simulation.machine(1).crash();
    simulation.runFor(ofSeconds(10));

    assertThat(simulation.machine(0).node().part(Membership.class).status().voters()).hasSize(5);
  }

  /** L12. */
  @Test
  void votersThatRestartBeforeTheVoteHasMovedAreAdmitted() {
    simulation.machine(4).hangDisk(ofSeconds(600));

    assertAdmittedAfterARestart(machines(1, 3));
  }

  /** L12. */
  @Test
  void soAreThoseThatRestartWhileItKeepsTheVoteForItsZone() {
    simulation.machine(2).hangDisk(ofSeconds(600));
    simulation.runFor(ofSeconds(40));

    assertAdmittedAfterARestart(machines(1, 3));
  }

  private void assertAdmittedAfterARestart(List<Machine> restarted) {
    restarted.forEach(Machine::kill);
    restarted.forEach(Machine::start);
    simulation.runFor(ofSeconds(60));

    assertThat(restarted).allMatch(machine -> machine.node().view().isPresent());
  }

  private List<Machine> machines(int... indexes) {
    return IntStream.of(indexes).mapToObj(simulation::machine).toList();
  }
}
