package dev.troupe.cluster.simulation.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.MembershipScenario.Setup;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seven nodes, some of which start again: on their own machines, or on others. */
class ReplacementStoriesTest {
  private final Simulation simulation = new Simulation(1);
  private final MembershipScenario scenario =
      new MembershipScenario(simulation, new Setup(64, ofSeconds(20), ofSeconds(3), true));

  @BeforeEach
  void form() {
    simulation.start(scenario, 7);
    simulation.runUntilPasses(ofSeconds(5), scenario::checkProgress);
    simulation.runFor(ofSeconds(4));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7})
  void nodesThatLosePowerCountAgainFromTheirFirstView(int count) {
    List<Machine> down = votersFirst().subList(0, count);
    down.forEach(Machine::crash);
    down.forEach(Machine::start);

    simulation.runUntil(
        ofSeconds(5), () -> down.stream().allMatch(machine -> machine.node().view().isPresent()));
    assertThat(view().unconfirmed()).isEmpty();
  }

  @Test
  void twoReplacementsAreConfirmedWithoutAnOperatorWhileTheOriginalsRun() {
    List<Machine> originals = votersFirst().subList(0, 2);
    simulation.network().isolate(originals.toArray(Machine[]::new));
    originals.forEach(original -> replace(original, true));

    simulation.runUntil(ofSeconds(12), () -> view().unconfirmed().size() == 2);
    simulation.runUntil(ofSeconds(5), () -> view().unconfirmed().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacedNodeStopsSoonAfterTheHealAndItsSuccessorDoesNot(boolean snapshot) {
    List<Machine> side = votersFirst().subList(5, 7);
    SimulatedNode original = side.getFirst().node();
    var cut = simulation.network().isolate(side.toArray(Machine[]::new));
    SimulatedNode successor = replace(side.getFirst(), snapshot).node();
    simulation.runUntil(ofSeconds(12), () -> successor.view().isPresent());
    assertThat(original.isRunning()).isTrue();

    cut.heal();
    simulation.runUntil(ofSeconds(3), () -> !original.isRunning());
    simulation.runFor(ofSeconds(10));

    assertThat(successor.isRunning()).isTrue();
    assertThat(view().holds(successor.id())).isTrue();
  }

  @Test
  void aGroupWhoseMajorityIsCutOffDoesNotMoveOnWithAReplacement() {
    List<Machine> side = votersFirst().subList(4, 7);
    List<String> names = side.stream().map(Machine::name).toList();
    List<Group> theirs =
        view().groups().stream().filter(it -> it.seats().containsAll(names)).toList();
    simulation.network().isolate(side.toArray(Machine[]::new));
    Machine successor = replace(side.getLast(), true);
    simulation.runFor(ofSeconds(30));
    successor.kill();
    successor.start();
    simulation.runFor(ofSeconds(60));

    assertThat(view().holds(successor.node().id())).isTrue();
    assertThat(view().unconfirmed()).containsOnlyKeys(successor.name());
    assertThat(theirs).isNotEmpty().isSubsetOf(view().groups());
    assertThat(waitingFor(successor)).contains("bin/troupe confirm " + successor.name());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementsOfMostVotersRestartTheClusterOnlyOnAnOperatorsWord(boolean snapshots) {
    View before = view();
    List<Machine> originals = votersFirst().subList(0, 3);
    simulation.network().isolate(originals.toArray(Machine[]::new));
    List<Machine> successors = originals.stream().map(it -> replace(it, snapshots)).toList();
    simulation.runFor(ofSeconds(60));

    assertThat(view()).isEqualTo(before);
    assertThat(waitingFor(successors.getFirst())).contains("bin/troupe confirm");

    originals.forEach(Machine::retire);
    successors.forEach(successor -> membership(successor).confirm());
    simulation.runUntilPasses(ofSeconds(15), scenario::checkProgress);
  }

  private Machine replace(Machine original, boolean snapshot) {
    Machine successor = simulation.replace(original);
    if (snapshot) {
      successor.restoreSnapshotOf(original);
    }
    successor.start();
    return successor;
  }

  private View view() {
    return scenario.history().newest().orElseThrow();
  }

  /** The five voters, and then the two others. */
  private List<Machine> votersFirst() {
    var voters = membership(simulation.machine(0)).status().voters();
    return simulation.machines().stream()
        .sorted(Comparator.comparing(machine -> !voters.contains(machine.node().id())))
        .toList();
  }

  private static String waitingFor(Machine machine) {
    return membership(machine).status().waitingFor().orElse("");
  }

  private static Membership membership(Machine machine) {
    return machine.node().part(Membership.class);
  }
}
