package dev.troupe.cluster.simulation.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.membership.MembershipStatus;
import dev.troupe.cluster.membership.Stage;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.MembershipScenario.Setup;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scenario's own checks of the history of views run throughout. */
class MembershipStoriesTest {
  private final Simulation simulation = new Simulation(1);
  private final MembershipScenario scenario =
      new MembershipScenario(simulation, new Setup(64, ofSeconds(60), ofSeconds(3), true));

  @Test
  void aFreshClusterIsBalancedFromItsFirstView() {
    simulation.start(scenario, 9);
    simulation.runUntilPasses(ofSeconds(3), scenario::checkProgress);

    assertThat(view().groups()).allMatch(group -> group.since() == 1);
    assertThat(voters().stream().map(Machine::zone).distinct()).hasSize(3);
  }

  @Test
  void aCrowdThatStartsAtOnceJoinsInAFewViews() {
    form(3);
    long before = view().number();
    IntStream.range(0, 37).forEach(_ -> simulation.join());

    simulation.runUntil(ofSeconds(2), () -> view().members().size() == 40);
    assertThat(view().number() - before).isLessThanOrEqualTo(3);
    simulation.runUntilPasses(ofSeconds(90), scenario::checkProgress);
  }

  @Test
  void aViewReachesANodeThatIsCutOffFromAllVotersWithinASecond() {
    form(9);
    Machine remote = bystanders().getLast();
    simulation.network().cut(List.of(List.of(remote), voters()));
    long before = view().number();
    simulation.join();

    simulation.runUntil(ofSeconds(10), () -> view().number() > before);
    simulation.runUntil(ofSeconds(1), () -> remote.node().view().orElseThrow().number() > before);
  }

  @Test
  void aSilentNodeKeepsItsSeatsFor45SecondsAndIsAMemberForAMinute() {
    form(7);
    View before = view();
    bystanders().getFirst().retire();

    simulation.runFor(ofSeconds(44));
    assertThat(view()).isEqualTo(before);
    simulation.runFor(ofSeconds(15));
    assertThat(view().groups()).isNotEqualTo(before.groups());
    assertThat(view().members()).isEqualTo(before.members());
    simulation.runUntilPasses(ofSeconds(40), scenario::checkProgress);
  }

  @Test
  void aRestartMovesNoSeat() {
    form(7);
    View before = view();
    for (Machine machine : simulation.machines()) {
      machine.kill();
      machine.start();
      simulation.runUntilPasses(ofSeconds(6), scenario::checkProgress);
    }

    assertThat(view().groups()).isEqualTo(before.groups());
  }

  @Test
  void mostNodesCanRestartAtOnceUnderNewAddresses() {
    form(13);
    bystanders().forEach(MembershipStoriesTest::restartElsewhere);

    simulation.runUntilPasses(ofSeconds(12), scenario::checkProgress);
  }

  @Test
  void theWholeClusterCanRestartUnderNewAddresses() {
    form(9);
    // So that the node which restarts the cluster is not a seed, whom all the others would dial.
    for (Machine seed : simulation.machines().subList(0, 3)) {
      seed.crash();
      simulation.runFor(ofSeconds(12));
      seed.start();
      simulation.runUntilPasses(ofSeconds(10), scenario::checkProgress);
    }
    assertThat(voters(simulation.machine(0)).getFirst().index()).isGreaterThan(2);
    simulation.machines().forEach(Machine::crash);
    simulation.machines().forEach(Machine::changeAddress);
    simulation.machines().forEach(Machine::start);

    simulation.runUntilPasses(ofSeconds(15), scenario::checkProgress);
  }

  @Test
  void aNodeThatNoVoterHearsDirectlyIsNotRemoved() {
    form(9);
    View before = view();
    simulation.network().cutOneWay(List.of(bystanders().getFirst()), voters());

    simulation.runFor(ofSeconds(150));
    assertThat(view()).isEqualTo(before);
  }

  @Test
  void votersOnTheSmallerSideOfACutRemoveNobody() {
    form(9);
    View before = view();
    Damage cut = simulation.network().isolate(voters().subList(0, 4).toArray(Machine[]::new));
    simulation.runFor(ofSeconds(150));
    cut.heal();

    simulation.runUntilPasses(ofSeconds(10), scenario::checkProgress);
    assertThat(view().members()).isEqualTo(before.members());
    assertThat(view().groups()).isEqualTo(before.groups());
  }

  @Test
  void aLeaderThatKeepsStallingRemovesNobody() {
    form(7);
    View before = view();
    Machine overloaded = leader();
    for (int stall = 0; stall < 30; stall++) {
      overloaded.node().pause(ofMillis(1_900 + 150 * stall));
      simulation.runFor(ofMillis(2_000 + 150 * stall));
    }

    simulation.runUntilPasses(ofSeconds(10), scenario::checkProgress);
    assertThat(view().members()).isEqualTo(before.members());
  }

  @Test
  void theLeaderAndAnotherVoterLostAtOnceAreReplaced() {
    form(9);
    Machine leader = leader();
    Machine other = voters().stream().filter(voter -> voter != leader).findFirst().orElseThrow();
    Machine acceptor = bystanders().getFirst();
    leader.crash();
    other.crash();

    simulation.runUntilPasses(
        ofSeconds(12), () -> assertThat(voters(acceptor)).hasSize(5).doesNotContain(leader, other));
  }

  @Test
  void aNodeThatWasRemovedWhileCutOffIsToldAndCanStartAgain() {
    form(7);
    Machine outcast = simulation.machine(4);
    NodeId first = outcast.node().id();
    Damage cut = simulation.network().isolate(outcast);
    simulation.runUntil(ofSeconds(100), () -> !view().holds(first));
    cut.heal();

    simulation.runUntil(ofSeconds(5), () -> outcast.starts() == 2);
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
  }

  @Test
  void aRestartOfTheClusterWaitsForEveryVoterOrForAnOperator() {
    form(7);
    Machine missing = voters().getFirst();
    missing.retire();
    simulation.machines().forEach(Machine::crash);
    simulation.machines().forEach(Machine::start);
    Machine machine = simulation.machines().getLast();

    simulation.runFor(ofSeconds(90));
    assertThat(simulation.nodes()).allMatch(node -> node.view().isEmpty());
    assertThat(status(machine).waitingFor().orElseThrow())
        .contains("[" + missing + "]", "'bin/troupe status'");

    scenario.history().declared(missing.name());
    CompletableFuture<Void> removed = membership(machine).declareDown(missing.name());
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
    assertThat(removed).isCompleted();
  }

  /** That voter has saved a restart that came to nothing, under a number that is far ahead. */
  @Test
  void aRestartWithoutOneVoterOutbidsWhatThatVoterMayHave() throws IOException {
    form(5);
    long ahead = 1L << 31;
    byte[] ballot = ByteBuffer.allocate(Long.BYTES).putLong(ahead).array();
    simulation.machine(3).node().disk().write("ballot", ballot);
    simulation.machines().forEach(Machine::crash);
    simulation.machines().subList(0, 4).forEach(Machine::start);

    simulation.runFor(ofSeconds(5));
    scenario.history().declared("n4");
    var _ = membership(simulation.machine(0)).declareDown("n4");
    simulation.runUntil(ofSeconds(35), () -> simulation.machine(0).node().view().isPresent());

    assertThat(view().number()).isGreaterThan(ahead);
  }

  @Test
  void anOperatorCanRescueAClusterThatHasLostAllItsVoters() {
    form(8);
    List<Machine> lost = voters();
    lost.forEach(Machine::retire);
    simulation.runFor(ofSeconds(10));

    for (Machine machine : lost) {
      scenario.history().declared(machine.name());
      membership(simulation.machines().getFirst()).declareDown(machine.name());
    }
    simulation.runUntilPasses(ofSeconds(90), scenario::checkProgress);
  }

  @Test
  void neitherARunningNodeNorAStrangerCanBeDeclaredDown() {
    form(3);
    CompletableFuture<Void> running = membership(simulation.machine(0)).declareDown("n1");
    CompletableFuture<Void> stranger = membership(simulation.machine(0)).declareDown("n7");
    View before = view();
    simulation.runFor(ofSeconds(5));

    assertThat(view()).isEqualTo(before);
    assertThat(running.exceptionNow()).hasMessageContaining("is running");
    assertThat(stranger.exceptionNow()).hasMessageContaining("not a member");
  }

  @Test
  void threeNodesStayHoweverManyAskToLeave() {
    form(4);
    List<CompletableFuture<Void>> leaves =
        simulation.machines().stream().map(machine -> membership(machine).leave()).toList();
    simulation.runFor(ofSeconds(60));

    assertThat(view().members()).hasSize(3);
    assertThat(leaves).filteredOn(CompletableFuture::isDone).hasSize(1);
  }

  @Test
  void aNodeThatIsLeavingStaysAsTheThirdHomeIfAnotherIsLostForGood() {
    form(4);
    CompletableFuture<Void> leave = membership(simulation.machine(3)).leave();
    simulation.runUntil(ofSeconds(5), () -> view().leaving().contains("n3"));
    scenario.destroy(simulation.machine(2));
    scenario.declareTheDestroyed();
    simulation.runFor(ofSeconds(60));

    assertThat(view().members()).containsOnlyKeys("n0", "n1", "n3");
    assertThat(view().groups()).allMatch(group -> group.homes().contains("n3"));
    assertThat(leave.exceptionNow()).hasMessageContaining("Add one first");
    simulation.join();
    simulation.runFor(ofSeconds(5));
    CompletableFuture<Void> again = membership(simulation.machine(3)).leave();
    simulation.runUntil(ofSeconds(55), again::isDone);
    assertThat(again).isCompleted();
  }

  /** D609. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void aLeaveFailsAndTheDeadNodeIsRemovedIfItWasOneOfTheThreeThatWereToStay(int nodes) {
    form(nodes);
    List<CompletableFuture<Void>> leaves =
        simulation.machines().stream().skip(3).map(machine -> membership(machine).leave()).toList();
    simulation.runUntil(ofSeconds(5), () -> view().leaving().size() == nodes - 3);
    simulation.machine(2).retire();
    simulation.runFor(ofSeconds(150));

    assertThat(view().members()).hasSize(3).doesNotContainKey("n2");
    assertThat(leaves).allMatch(CompletableFuture::isDone);
    assertThat(leaves).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
  }

  @Test
  void aNodeThatPreparesToLeaveStaysAMemberUntilItSaysSoAndMayCallThatOff() {
    form(4);
    Membership leaver = membership(simulation.machine(3));
    CompletableFuture<Void> agreed = leaver.prepareToLeave();
    simulation.runFor(ofSeconds(60));

    assertThat(agreed).isCompleted();
    assertThat(view().leaving()).containsExactly("n3");
    leaver.stay();
    simulation.runFor(ofSeconds(60));
    assertThat(view().leaving()).isEmpty();
    assertThat(view().groups()).anyMatch(group -> group.homes().contains("n3"));

    CompletableFuture<Void> left = leaver.prepareToLeave().thenCompose(_ -> leaver.leave());
    simulation.runUntil(ofSeconds(60), left::isDone);
    assertThat(left).isCompleted();
  }

  @Test
  void ofAllWhoPrepareToLeaveOnlyThoseAreLetGoWhoLeaveThreeRunningNodes() {
    form(5);
    simulation.machine(4).crash();
    simulation.runFor(ofSeconds(10));
    List<CompletableFuture<Void>> requests =
        simulation.machines().stream()
            .limit(4)
            .map(machine -> membership(machine).prepareToLeave())
            .toList();
    simulation.runFor(ofSeconds(10));

    assertThat(requests).allMatch(CompletableFuture::isDone);
    assertThat(requests).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(3);
    assertThat(view().leaving()).hasSize(1);
  }

  @Test
  void oneOfOnlyThreeNodesIsToldWhyItCannotLeave() {
    form(3);
    CompletableFuture<Void> leave = membership(simulation.machine(1)).leave();
    simulation.runFor(ofSeconds(1));

    assertThat(leave.exceptionNow()).hasMessageContaining("Add one first");
  }

  @Test
  void aFounderWithAnEmptyDiskFoundsNoSecondClusterWithNewcomers() {
    form(3);
    Machine founder = simulation.machine(0);
    founder.crash();
    founder.emptyDisk();
    Damage cut = simulation.network().isolate(simulation.machine(1), simulation.machine(2));
    founder.start();
    simulation.join();
    simulation.join();

    simulation.runFor(ofSeconds(30));
    assertThat(status(founder).stage()).isEqualTo(Stage.FOUNDING);
    cut.heal();
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
  }

  @Test
  void twoSeedsWithEmptyDisksFoundNoSecondClusterWhileTheThirdIsAway() {
    form(5);
    simulation.machines().forEach(Machine::crash);
    List<Machine> blank = simulation.machines().subList(0, 2);
    blank.forEach(Machine::emptyDisk);
    blank.forEach(Machine::start);
    IntStream.range(0, 3).forEach(_ -> simulation.join());

    simulation.runFor(ofSeconds(30));
    assertThat(status(blank.getFirst()).waitingFor().orElseThrow()).contains("every seed", "n2");
    simulation.machines().subList(2, 5).forEach(Machine::start);
    simulation.runUntilPasses(ofSeconds(90), scenario::checkProgress);
  }

  @Test
  void aSeedWithAnEmptyDiskIsFoundAlthoughTheOtherSeedsAreGone() {
    form(7);
    Machine last = simulation.machine(2);
    Damage cut = simulation.network().isolate(last);
    last.crash();
    last.emptyDisk();
    last.start();
    simulation.runUntil(ofSeconds(120), () -> !view().members().containsKey("n2"));
    simulation.machines().subList(0, 2).forEach(scenario::destroy);
    simulation.runUntil(ofSeconds(120), () -> view().members().size() == 4);
    cut.heal();

    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
  }

  @Test
  void aDiskFromWhenItsNodeWasAloneStartsNoSecondHistory() {
    form(1);
    Machine first = simulation.machine(0);
    first.backUpDisk();
    IntStream.range(0, 4).forEach(_ -> simulation.join());
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
    first.crash();
    first.restoreOldDisk();
    Damage cut = simulation.network().isolate(first);
    first.start();

    simulation.runFor(ofSeconds(30));
    assertThat(first.node().view()).isEmpty();
    cut.heal();
    simulation.runUntilPasses(ofSeconds(10), scenario::checkProgress);
  }

  @Test
  void aRestartWithOldDisksOnAllVotersGoesOnFromWhatTheOthersKnow() {
    form(7);
    List<Machine> voters = voters();
    voters.forEach(Machine::backUpDisk);
    simulation.join();
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
    View before = view();
    simulation.machines().forEach(Machine::crash);
    voters.forEach(Machine::restoreOldDisk);
    simulation.machines().forEach(Machine::start);

    simulation.runUntilPasses(ofSeconds(10), scenario::checkProgress);
    assertThat(view().groups()).isEqualTo(before.groups());
  }

  @Test
  void theSameVotersMoveOnToANewLogWhenTheirsHasGrownLong() {
    form(6);
    Machine restless = bystanders().getFirst();
    long epoch = status(leader()).epoch();
    for (int restart = 0; restart < 260; restart++) {
      restless.kill();
      restless.start();
      simulation.runUntil(ofSeconds(5), () -> restless.node().view().isPresent());
    }

    assertThat(status(restless).epoch()).isGreaterThan(epoch);
  }

  /** D22. With their votes, the restart of a third voter left no majority of disks. */
  @Test
  void votersWhoseDisksHangAreReplaced() {
    form(7);
    Machine leader = leader();
    List<Machine> others = voters().stream().filter(voter -> voter != leader).toList();
    List<Machine> hung = others.subList(0, 2);
    hung.forEach(machine -> machine.hangDisk(ofSeconds(600)));
    simulation.runFor(ofSeconds(30));

    Machine restarted = others.getLast();
    restarted.kill();
    restarted.start();
    simulation.runFor(ofSeconds(10));

    assertThat(restarted.node().view()).isPresent();
    assertThat(voters(leader)).doesNotContainAnyElementsOf(hung);
  }

  /** D33. It had nobody to take its place, and with its vote no majority of disks was left. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void oneOfFiveWhoseDiskHangsDoesNotKeepOutOthersThatRestartTogether(int restarting) {
    form(5);
    Machine leader = leader();
    List<Machine> others = voters().stream().filter(voter -> voter != leader).toList();
    others.getLast().hangDisk(ofSeconds(600));
    simulation.runFor(ofSeconds(30));

    List<Machine> restarted = others.subList(0, restarting);
    restarted.forEach(Machine::kill);
    restarted.forEach(Machine::start);
    simulation.runFor(ofSeconds(20));

    assertThat(restarted).allMatch(machine -> machine.node().view().isPresent());
  }

  private void form(int nodes) {
    simulation.start(scenario, nodes);
    simulation.runUntilPasses(ofSeconds(5), scenario::checkProgress);
    simulation.runFor(ofSeconds(4));
  }

  private View view() {
    return scenario.history().newest().orElseThrow();
  }

  private Machine leader() {
    return simulation.machine(status(simulation.machine(0)).leader().orElseThrow().name());
  }

  private List<Machine> voters() {
    return voters(simulation.machine(0));
  }

  private List<Machine> voters(Machine asked) {
    return status(asked).voters().stream().map(voter -> simulation.machine(voter.name())).toList();
  }

  private List<Machine> bystanders() {
    return simulation.machines().stream().filter(machine -> !voters().contains(machine)).toList();
  }

  private static void restartElsewhere(Machine machine) {
    machine.kill();
    machine.changeAddress();
    machine.start();
  }

  private static MembershipStatus status(Machine machine) {
    return membership(machine).status();
  }

  private static Membership membership(Machine machine) {
    return machine.node().part(Membership.class);
  }
}
