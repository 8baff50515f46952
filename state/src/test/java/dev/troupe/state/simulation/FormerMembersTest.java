package dev.troupe.state.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.NodeId;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.service.StateService;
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
    assertThat(simulation.machine(8).node().part(Membership.class).status().removed()).hasSize(4);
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

  /** D5. The others have heard of each folder since its snapshot. */
  @Test
  void threeHomesThatWereRolledBackInPlaceAreNoticedAndLeaveAgreedReadsUnsure() {
    List<Machine> rolledBack = rollBackAllHomesAfterAWrite();

    assertThat(rolledBack).allMatch(it -> it.node().part(Membership.class).hasOldFolder());
    assertThat(read(others().getFirst()).byAllHomes()).isFalse();

    for (Machine machine : rolledBack) {
      machine.kill();
      machine.start();
      simulation.runFor(ofSeconds(30));
    }

    assertThat(others().getFirst().node().part(Membership.class).status().removed()).hasSize(3);
    assertThat(read(others().getFirst()).byAllHomes()).isFalse();
  }

  /** What is left of D5: no disk has the write any more. */
  @Test
  @KnownBug("D5")
  void aWriteOutlivesTheRollbackOfAllItsHomes() {
    rollBackAllHomesAfterAWrite();

    assertThat(read(others().getFirst()).value()).containsOnly("hall");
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

  /** Or it and two members could have a write alone, long after it had ceased to count. */
  @Test
  void noMemberStandsInForAFormerOne() {
    var story = new Story(1, 7);
    Machine former = story.others(KEY).getFirst();
    List<NodeId> listed = List.of(former.node().id());
    story.simulation.nodes().stream()
        .filter(node -> node != former.node())
        .forEach(node -> node.part(StateService.class).handover().onAwaited(listed, listed));
    story.isolate(story.homes(KEY));
    story.pass(5_000);

    assertThat(story.await(rooms(former).add("hall").outcome()))
        .isInstanceOf(WriteOutcome.Unknown.class);
  }

  private void start() {
    var scenario = new ReplacedZoneScenario(simulation, ofSeconds(600));
    simulation.start(scenario, ReplacedZoneScenario.MACHINES);
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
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
