package dev.troupe.state.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Loss;
import dev.troupe.cluster.view.View;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.NodeId;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.state.SharedSet.Excerpt;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.service.StateService;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** L1. Machines and disks die over the years, and no operator gives them up. */
class FormerMembersTest {
  private static final String KEY = "rooms/ada";

  private final Simulation simulation = new Simulation(1);

  @Test
  void machinesThatWereReplacedOneByOneLeaveAgreedReadsSure() {
    start();
    for (int index = 0; index < 4; index++) {
      replace(simulation.machine(index));
      simulation.runFor(ofSeconds(60));
    }
    assertThat(simulation.machine(8).node().part(Membership.class).status().removed()).isEmpty();
    simulation.machines().forEach(reader -> assertThat(read(reader).byAllHomes()).isTrue());

    Machine restarted = simulation.machine(8);
    restarted.kill();
    restarted.start();
    simulation.runFor(ofSeconds(10));

    assertThat(read(restarted).byAllHomes()).isTrue();
  }

  @Test
  void norDoDisksThatWereLostOneByOneMakeThemHangOnEveryMember() {
    start();
    for (Machine machine : List.of(simulation.machine(0), simulation.machine(1))) {
      machine.kill();
      machine.emptyDisk();
      machine.start();
      simulation.runFor(ofSeconds(60));
    }

    others().getFirst().kill();
    simulation.runFor(ofSeconds(5));

    assertThat(read(homes().getFirst()).byAllHomes()).isTrue();
  }

  /** The first is replaced long before the others, but they were beyond the cut with it. */
  @Test
  void thoseThatWereAwayTogetherGoOnCounting() {
    start();
    List<Machine> side = others().subList(0, 3);
    Machine reader = homes().getFirst();
    simulation.network().isolate(side.toArray(Machine[]::new));
    simulation.runFor(ofSeconds(5));
    await(rooms(side.getFirst()).add("hall"));
    for (Machine original : side) {
      simulation.replace(original).start();
      simulation.runFor(ofSeconds(60));
    }

    assertThat(read(reader)).isEqualTo(new Agreed<>(Set.of(), false));
  }

  /** A member that has the write of a dead machine, and cannot bring it home, may die in turn. */
  @Test
  void soDoesOneWhoseWriteOtherStandInsStillHold() {
    start();
    List<Machine> side = others().subList(0, 3);
    Machine reader = homes().getFirst();
    simulation.network().cut(List.of(side, homes()));
    simulation.runFor(ofSeconds(5));
    Damage cut = simulation.network().isolate(side.toArray(Machine[]::new));
    simulation.runFor(ofSeconds(5));
    await(rooms(side.getFirst()).add("hall"));
    cut.heal();
    replace(side.getFirst());
    simulation.runFor(ofSeconds(60));
    List<Machine> holders =
        simulation.machines().stream().filter(side.subList(1, 3)::contains).toList();
    holders.forEach(Machine::crash);
    simulation.runFor(ofSeconds(20));

    for (Machine machine : List.of(reader, others().getLast())) {
      assertThat(read(machine)).isNotEqualTo(new Agreed<>(Set.of(), true));
    }
  }

  /** S10. Nobody has heard anything that the snapshots lack, so both only seem to have crashed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andOneWhoseOtherStandInsWereBothRolledBackUnnoticed(boolean onlyItsDiskIsMissing) {
    start();
    List<Machine> side = others().subList(0, 3);
    List<Machine> rolledBack = side.subList(1, 3);
    Machine reader = homes().getFirst();
    NodeId dead = side.getFirst().node().id();
    Damage cut = simulation.network().isolate(side.toArray(Machine[]::new));
    simulation.runFor(ofSeconds(5));
    rolledBack.forEach(Machine::backUpDisk);
    await(rooms(side.getFirst()).add("hall"));
    side.forEach(Machine::kill);
    rolledBack.forEach(Machine::restoreOldDisk);
    cut.heal();
    rolledBack.forEach(Machine::start);
    if (onlyItsDiskIsMissing) {
      side.getFirst().emptyDisk();
      side.getFirst().start();
    } else {
      simulation.replace(side.getFirst()).start();
    }
    simulation.runFor(ofSeconds(90));
    assertThat(read(reader)).isEqualTo(new Agreed<>(Set.of(), false));

    await(reader.node().part(Membership.class).declareDown(dead.toString()));
    simulation.runFor(ofSeconds(5));

    assertThat(read(reader).byAllHomes()).isTrue();
  }

  /** No node can tell this from the last story, had that ended in a crash of all. */
  @Test
  @KnownBug("S414")
  void aCrashOfAllWithOneLostDiskLeavesAgreedReadsSure() {
    start();
    Machine lost = others().getFirst();
    await(rooms(lost).add("hall"));
    crashAllAndEmpty(lost);

    assertThat(read(lost)).isEqualTo(new Agreed<>(Set.of("hall"), true));
  }

  /** S414. */
  @Test
  void aSetThatIsMadeAgainIsSureWithoutThatDiskButNotWithoutTheNext() {
    start();
    Machine reader = homes().getFirst();
    assertThat(await(StateCluster.state(reader.node()).disksInTheWay())).isEmpty();
    Set<NodeId> first = Set.of(crashAllAndEmpty(others().getFirst()));

    assertThat(await(StateCluster.state(reader.node()).disksInTheWay())).isEqualTo(first);
    await(rooms(reader).add("hall"));
    simulation.runFor(ofSeconds(5));
    assertThat(await(rooms(reader).agreedExcerpt(9)).byAllHomes()).isFalse();
    assertThat(await(rooms(reader).agreedExcerpt(9, first)))
        .isEqualTo(new Agreed<>(new Excerpt<>(List.of("hall"), 1), true));

    crashAllAndEmpty(others().getFirst());

    assertThat(await(rooms(reader).agreedExcerpt(9, first)).byAllHomes()).isFalse();
    assertThat(await(StateCluster.state(reader.node()).disksInTheWay())).hasSize(2);
  }

  /** S414. The one that is away may still count a copy on the lost disk. */
  @Test
  void noDiskIsInTheWayWhileAMemberIsAway() {
    start();
    crashAllAndEmpty(others().getFirst());
    simulation.network().isolate(others().getLast());

    assertThat(await(StateCluster.state(homes().getFirst().node()).disksInTheWay())).isEmpty();
  }

  /** D5. The others have heard of each folder since its snapshot. */
  @Test
  void threeHomesThatWereRolledBackInPlaceAreNoticedAndLeaveAgreedReadsUnsure() {
    List<Machine> rolledBack = rollBackAllHomesAfterAWrite();

    assertThat(rolledBack).allMatch(it -> it.node().part(Membership.class).hasOldFolder());
    acceptLoss();
    assertThat(read(others().getFirst()).byAllHomes()).isFalse();

    for (Machine machine : rolledBack) {
      machine.kill();
      machine.start();
      simulation.runFor(ofSeconds(30));
    }

    assertThat(others().getFirst().node().part(Membership.class).status().removed()).hasSize(3);
    assertThat(read(others().getFirst()).byAllHomes()).isFalse();
  }

  /** D5. */
  @Test
  void agreedReadsOfTheirShardFailUntilAnOperatorAcceptsTheLoss() {
    rollBackAllHomesAfterAWrite();

    for (Machine reader : simulation.machines()) {
      assertThatThrownBy(() -> read(reader))
          .cause()
          .isInstanceOf(StateUnavailableException.class)
          .hasMessageContaining("bin/troupe accept-loss");
    }
    acceptLoss();

    assertThat(read(others().getFirst()).value()).isEmpty();
  }

  /** D5. No disk has the write any more, so all that can be done is to say so. */
  @Test
  void theirLossStaysOnRecordUntilAnOperatorAcceptsIt() {
    List<Machine> rolledBack = rollBackAllHomesAfterAWrite();
    for (Machine machine : simulation.machines()) {
      machine.kill();
      machine.start();
      simulation.runFor(ofSeconds(10));
    }
    View view = others().getFirst().node().view().orElseThrow();
    assertThat(view.loss().shards()).containsKey(view.shardOf(KEY));
    assertThat(view.loss().homes())
        .containsExactlyInAnyOrderElementsOf(rolledBack.stream().map(Machine::name).toList());

    acceptLoss();

    assertThat(simulation.nodes()).allMatch(it -> it.view().orElseThrow().loss().equals(Loss.NONE));
  }

  /**
   * D5 has no fix. A side of three must take the write, and afterwards nothing on any node differs
   * from a mere crash of that side, after which a read must be sure.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollbackOfThreeBeyondACutLooksLikeTheirCrash(boolean rollsBack) {
    loseAllHomesBeyondACut(rollsBack);

    assertThat(read(others().getFirst())).isEqualTo(new Agreed<>(Set.of(), true));
    assertThat(simulation.nodes()).allMatch(it -> it.view().orElseThrow().loss().equals(Loss.NONE));
  }

  @Test
  @KnownBug("D5")
  void aWriteThatSuchARollbackHasLostIsNotReadAsAbsent() {
    loseAllHomesBeyondACut(true);

    assertThat(read(others().getFirst())).isNotEqualTo(new Agreed<>(Set.of(), true));
  }

  private void loseAllHomesBeyondACut(boolean rollsBack) {
    start();
    List<Machine> homes = homes();
    var cut = simulation.network().isolate(homes.toArray(Machine[]::new));
    if (rollsBack) {
      homes.forEach(Machine::backUpDisk);
      await(rooms(homes.getFirst()).add("hall"));
    }
    homes.forEach(Machine::crash);
    if (rollsBack) {
      homes.forEach(Machine::restoreOldDisk);
    }
    simulation.runFor(ofSeconds(5));
    cut.heal();
    homes.forEach(Machine::start);
    simulation.runFor(ofSeconds(60));
  }

  /** D604. Those who had heard of the newer folders have crashed too. */
  @Test
  void itIsRecordedAlsoAfterACrashOfAll() {
    start();
    List<Machine> homes = homes();
    homes.forEach(Machine::backUpDisk);
    await(rooms(homes.getFirst()).add("hall"));
    simulation.runFor(ofSeconds(12));

    simulation.machines().forEach(Machine::crash);
    homes.forEach(Machine::restoreOldDisk);
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(60));

    View view = homes.getFirst().node().view().orElseThrow();
    assertThat(view.loss().shards()).containsKey(view.shardOf(KEY));
  }

  /** D5. Nobody has anything newer, so their stale stores are better than nothing. */
  @Test
  void threeHomesFromBeforeTheHorizonKeepWhatTheyHadAndTheLossIsRecorded() {
    start();
    List<Machine> homes = homes();
    await(rooms(homes.getFirst()).add("old"));
    homes.forEach(Machine::backUpDisk);
    await(rooms(homes.getFirst()).add("new"));
    replace(others().getFirst());
    simulation.runFor(ofSeconds(30));

    homes.forEach(Machine::crash);
    homes.forEach(Machine::restoreOldDisk);
    homes.forEach(Machine::start);
    Machine reader = others().getLast();

    assertThat(await(rooms(reader).read())).as("the first read").containsOnly("old");
    simulation.runFor(ofSeconds(5));
    assertThat(homes).allMatch(it -> it.node().part(StateService.class).hasStaleStore());
    assertThat(reader.node().view().orElseThrow().loss().homes()).hasSize(3);
  }

  /** S220. */
  @Test
  void theyKeepItAlsoIfTheyCrashAsSoonAsTheirStoresAreSetAside() {
    start();
    List<Machine> homes = homes();
    await(rooms(homes.getFirst()).add("old"));
    homes.forEach(Machine::crash);
    homes.forEach(home -> SimulatedStorage.of(home).setAsideAsStale());
    homes.forEach(Machine::start);
    Machine reader = others().getLast();

    assertThat(await(rooms(reader).read())).containsOnly("old");
    simulation.runFor(ofSeconds(5));
    assertThat(reader.node().view().orElseThrow().loss().homes()).hasSize(3);
  }

  @Test
  void control_threeHomesThatOnlyCrashedAreNotTakenForRolledBack() {
    start();
    List<Machine> homes = homes();
    simulation.runFor(ofSeconds(7));
    await(rooms(homes.getFirst()).add("hall"));
    homes.forEach(Machine::crash);
    homes.forEach(Machine::start);
    simulation.runFor(ofSeconds(60));

    assertThat(homes).noneMatch(it -> it.node().part(Membership.class).hasOldFolder());
    assertThat(read(others().getFirst())).isEqualTo(new Agreed<>(Set.of("hall"), true));
    assertThat(homes.getFirst().node().view().orElseThrow().loss()).isEqualTo(Loss.NONE);
  }

  private List<Machine> rollBackAllHomesAfterAWrite() {
    start();
    List<Machine> homes = homes();
    homes.forEach(Machine::backUpDisk);
    simulation.runFor(ofSeconds(7));
    await(rooms(homes.getFirst()).add("hall"));
    homes.forEach(Machine::crash);
    homes.forEach(Machine::restoreOldDisk);
    homes.forEach(Machine::start);
    simulation.runFor(ofSeconds(60));
    return homes;
  }

  /** Or it and two members could have a write alone, long after the horizon had passed it. */
  @Test
  void noMemberStoresTheWriteOfAFormerOne() {
    var story = new Story(1, 7, 1);
    View view = story.seating.view();
    Machine former =
        story.others(KEY).stream()
            .filter(it -> !view.group(0).seats().contains(it.name()))
            .findFirst()
            .orElseThrow();
    var members = new HashMap<>(view.members());
    members.remove(former.name());
    View next = view.followedBy(view.number() + 1, members, Set.of(), view.groups());
    story.simulation.nodes().stream()
        .filter(node -> node != former.node())
        .forEach(node -> node.publish(next));
    story.pass(100);

    assertThat(story.await(rooms(former).add("hall").outcome()))
        .isInstanceOf(WriteOutcome.Unknown.class);
  }

  private void start() {
    var scenario = new ReplacedZoneScenario(simulation, ofSeconds(600));
    simulation.start(scenario, ReplacedZoneScenario.MACHINES);
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
  }

  private NodeId crashAllAndEmpty(Machine lost) {
    NodeId last = lost.node().id();
    simulation.machines().forEach(Machine::crash);
    lost.emptyDisk();
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(60));
    return last;
  }

  private void acceptLoss() {
    Membership membership = others().getFirst().node().part(Membership.class);
    membership.acceptLoss(membership.status().view());
    simulation.runFor(ofSeconds(5));
  }

  private void replace(Machine dead) {
    dead.crash();
    simulation.replace(dead).start();
  }

  private List<Machine> homes() {
    return StateCluster.state(simulation.nodes().getFirst()).homes(KEY).stream()
        .map(simulation::machine)
        .toList();
  }

  private List<Machine> others() {
    return IntStream.range(0, ReplacedZoneScenario.MACHINES)
        .mapToObj(simulation::machine)
        .filter(machine -> !homes().contains(machine))
        .toList();
  }

  private Agreed<Set<String>> read(Machine reader) {
    return await(rooms(reader).readAgreed());
  }

  private static SharedSet<String> rooms(Machine machine) {
    return StateCluster.state(machine.node()).set(KEY, String.class);
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(ofSeconds(30), future::isDone);
    return future.join();
  }
}
