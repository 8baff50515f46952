package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.view.View;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.state.disk.MemoryStorage.Condition;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How many disks a record needs, and how it gets to the third. */
class CopiesStoriesTest extends RecordsStories {
  /** D601. */
  @ParameterizedTest
  @ValueSource(ints = {4, 3})
  void whatIsLeftOfFiveNodesTakesNoRecordOnTwoDisks(int left) {
    startFiveAndLoseAllBut(left);
    assertThatTwoDisksTakeNoRecord();
  }

  private void assertThatTwoDisksTakeNoRecord() {
    List<Machine> two = seats().subList(0, 2);
    HeldLog log = open(two.getFirst(), ID);
    post(log, 1, 1);
    long last = log.tip().last();

    var others = simulation.machines().stream().filter(it -> !two.contains(it)).toList();
    var _ = simulation.network().cut(List.of(two, others));
    log.append(2, new byte[1], 0, 1);
    log.release();
    simulation.runFor(ofSeconds(10));

    assertThat(log.tip().last()).isEqualTo(last);
  }

  @Test
  void fourThatAreLeftOfFiveTakeRecordsBesideASecondDeath() {
    startFiveAndLoseAllBut(4);
    seats().get(1).crash();

    post(open(seats().getFirst(), ID), 3, 1);
  }

  @Test
  void twoDisksDoOnceAnOperatorHasScaledDown() {
    start(5);
    Machine leaver = cluster.machine(4);
    cluster.await(leaver.node().part(Membership.class).leave());
    leaver.retire();
    simulation.runFor(ofSeconds(20));
    assertThat(seats()).hasSize(3);
    seats().getLast().crash();

    post(open(seats().getFirst(), ID), 3, 1);
  }

  /** D615. */
  @Test
  void aDrainThatFailsDoesNotScaleDown() {
    startFiveAndLoseAllBut(4);
    var leave = cluster.machine(3).node().part(Membership.class).leave();
    simulation.runUntil(ofSeconds(5), () -> !view().leaving().isEmpty());
    cluster.machine(2).retire();
    simulation.runUntil(ofMinutes(1), leave::isCompletedExceptionally);
    simulation.runFor(ofSeconds(20));

    assertThatTwoDisksTakeNoRecord();
  }

  @Test
  void norDoesADrainOfOneOfSixBesideADeath() {
    startAndRepairSoon(6);
    var leave = cluster.machine(5).node().part(Membership.class).leave();
    simulation.runUntil(ofSeconds(5), () -> !view().leaving().isEmpty());
    cluster.machine(4).retire();
    simulation.runUntil(ofMinutes(1), () -> leave.isDone() && view().members().size() == 4);
    simulation.runFor(ofSeconds(20));

    assertThat(leave).isCompleted();
    assertThatTwoDisksTakeNoRecord();
  }

  /** D615. With six, another drain ends meanwhile, and leaves five. */
  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void norDoesANodeThatDiesInItsOwnDrain(int nodes) {
    startAndRepairSoon(nodes);
    for (Machine leaver : simulation.machines().subList(4, nodes)) {
      var _ = leaver.node().part(Membership.class).leave();
    }
    simulation.runUntil(ofSeconds(5), () -> view().leaving().size() == nodes - 4);
    cluster.machine(4).retire();
    simulation.runUntil(ofMinutes(1), () -> view().members().size() == 4);
    simulation.runFor(ofSeconds(20));

    assertThatTwoDisksTakeNoRecord();
  }

  /** D617. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void aDrainBesideTwoDeathsEnds(int millisBeforeThem) {
    startAndRepairSoon(5);
    var leave = cluster.machine(4).node().part(Membership.class).leave();
    simulation.runUntil(ofSeconds(5), () -> !view().leaving().isEmpty());
    simulation.runFor(Duration.ofMillis(millisBeforeThem));
    List.of(cluster.machine(2), cluster.machine(3)).forEach(Machine::retire);
    simulation.runUntil(ofMinutes(1), leave::isDone);

    assertThat(leave.exceptionNow()).hasMessageContaining("cannot leave");
  }

  /** D617. The vote has moved to three of those who stay. */
  @Test
  void soDoesOneThatIsLeftWithoutALeader() {
    startAndRepairSoon(5);
    Membership leaver = cluster.machine(4).node().part(Membership.class);
    var leave = leaver.leave();
    simulation.runUntil(ofSeconds(5), () -> leaver.status().voters().size() == 3);
    simulation.runFor(Duration.ofMillis(200));
    leaver.status().voters().subList(0, 2).forEach(it -> simulation.machine(it.name()).retire());
    simulation.runUntil(ofMinutes(1), leave::isDone);

    assertThat(leave.exceptionNow()).hasMessageContaining("cannot leave");
  }

  /** D616. */
  @Test
  void twoDisksAreNotTakenForAllCopiesLongAfterADown() {
    start(5);
    Machine dead = cluster.machine(4);
    dead.retire();
    simulation.runFor(ofSeconds(10));
    var _ = cluster.machine(0).node().part(Membership.class).declareDown(dead.name());
    simulation.runUntil(ofMinutes(1), () -> view().members().size() == 4);
    simulation.runFor(ofSeconds(30));

    assertThat(view().roster(0).mayBeAllCopies(2)).as("two may be all copies").isFalse();

    HeldLog log = open(seats().getLast(), ID);
    post(log, 3, 1);
    // At most one of them votes, so that the others keep their leader.
    for (Machine seat : votersLast(seats()).subList(0, 2)) {
      seat.crash();
      seat.emptyDisk();
      seat.start();
    }
    simulation.runFor(ofSeconds(30));
    assertThat(view().logs().lostIn()).isEmpty();
    assertThat(read(cluster.machine(0), log.tip())).isEqualTo(numbers(1, 3));
  }

  /** D1053. The power is cut before a view can record the third copies. */
  @Test
  void norAsSoonAsAllSeatsHaveMerged() {
    HeldLog log = giveUpOneOfFiveAndAwaitItsDrop();
    long dropped = view().number();
    List<LogService> logs =
        simulation.nodes().stream().map(it -> it.part(LogService.class)).toList();
    simulation.runUntil(
        ofMinutes(1), () -> logs.stream().allMatch(it -> it.settledView() >= dropped));

    cutThePowerAndEmptyTwoDisks();

    assertThat(view().logs().lostIn()).isEmpty();
    assertThat(open(cluster.machine(0), ID).tip().epoch()).isEqualTo(log.tip().epoch());
    assertThat(read(cluster.machine(0), log.tip())).isEqualTo(numbers(1, 3));
  }

  @Test
  void butTheyAreBeforeAnySeatHas() {
    giveUpOneOfFiveAndAwaitItsDrop();

    cutThePowerAndEmptyTwoDisks();

    assertThat(view().logs().lostIn()).isNotEmpty();
  }

  private HeldLog giveUpOneOfFiveAndAwaitItsDrop() {
    start(5);
    HeldLog log = open(cluster.machine(0), ID);
    post(log, 3, 1);
    Machine dead = cluster.machine(4);
    dead.retire();
    simulation.runFor(ofSeconds(10));
    var _ = cluster.machine(0).node().part(Membership.class).declareDown(dead.name());
    simulation.runUntil(
        ofMinutes(1), () -> view().groups().stream().allMatch(it -> it.seats().size() == 4));
    return log;
  }

  private void cutThePowerAndEmptyTwoDisks() {
    assertThat(view().roster(0).awaitsThirdCopies()).isTrue();
    List<Machine> all = votersLast(simulation.machines());
    all.forEach(Machine::crash);
    all.subList(0, 2).forEach(Machine::emptyDisk);
    all.forEach(Machine::start);
    simulation.runFor(ofSeconds(10));
    var _ = all.getLast().node().part(Membership.class).declareDown("n4");
    simulation.runFor(ofSeconds(40));
  }

  /** D491. */
  @Test
  void aThirdSeatThatWasOnlyCutOffFetchesWhatItHasMissedAndSaysSoUntilThen() {
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    LogService third = cluster.machine(2).node().part(LogService.class);
    var cut = simulation.network().isolate(cluster.machine(2));
    simulation.runFor(ofSeconds(6));
    post(log, 20, 2);

    cut.heal();
    simulation.runUntil(ofSeconds(10), () -> third.status().seatsMerging() > 0);
    simulation.runUntil(ofSeconds(10), () -> third.status().seatsMerging() == 0);
    cluster.machine(0).crash();
    cluster.machine(1).crash();

    assertThat(read(cluster.machine(2), log.tip())).isEqualTo(numbers(1, 40));
  }

  /** D491. No stream ends. */
  @Test
  void soDoesOneWhoseDiskHasRefusedThem() {
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    simulation.runFor(ofSeconds(5));
    LogDisk.of(cluster.machine(2)).become(Condition.FULL);
    post(log, 20, 2);
    simulation.runFor(ofSeconds(3));

    LogDisk.of(cluster.machine(2)).become(Condition.SOUND);
    simulation.runFor(ofSeconds(10));
    cluster.machine(0).crash();
    cluster.machine(1).crash();

    assertThat(read(cluster.machine(2), log.tip())).isEqualTo(numbers(1, 40));
  }

  @Test
  void soundVolumesThatComeBackOnOtherMachinesKeepTheEpoch() {
    moveAllVolumesAndExpectTheSameEpoch(Membership::confirmMoved);
  }

  @Test
  @KnownBug("D610")
  void soTheyDoThoughNobodySaysThatTheyHaveMoved() {
    moveAllVolumesAndExpectTheSameEpoch(Membership::confirm);
  }

  private void moveAllVolumesAndExpectTheSameEpoch(Consumer<Membership> operator) {
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    post(log, 3, 1);

    List<Machine> former = List.copyOf(simulation.machines());
    former.forEach(Machine::crash);
    for (Machine machine : former) {
      Machine successor = simulation.replace(machine);
      successor.restoreSnapshotOf(machine);
      successor.start();
      operator.accept(successor.node().part(Membership.class));
    }
    cluster.awaitReady();
    simulation.runFor(ofSeconds(10));

    assertThat(view().logs().lostIn()).isEmpty();
    assertThat(open(cluster.machine(0), ID).tip().epoch()).isEqualTo(log.tip().epoch());
  }

  private List<Machine> votersLast(List<Machine> machines) {
    var voters = cluster.machine(0).node().part(Membership.class).status().voters();
    var byVote = Comparator.comparing((Machine it) -> voters.contains(it.node().id()));
    return machines.stream().sorted(byVote).toList();
  }

  private View view() {
    return cluster.machine(0).node().view().orElseThrow();
  }

  private void startAndRepairSoon(int nodes) {
    cluster = new SimulatedCluster(simulation, ofSeconds(10), this::declare);
    start(nodes);
  }

  private void startFiveAndLoseAllBut(int left) {
    startAndRepairSoon(5);
    List.copyOf(simulation.machines().subList(left, 5)).forEach(Machine::retire);
    simulation.runUntil(
        ofMinutes(1),
        () -> cluster.machine(0).node().view().orElseThrow().members().size() == left);
    simulation.runFor(ofSeconds(20));
  }
}
