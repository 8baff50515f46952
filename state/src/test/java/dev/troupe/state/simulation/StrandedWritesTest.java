package dev.troupe.state.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.SharedSet;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.disk.MemoryStorage;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of an acknowledged write that none of its homes has yet. */
class StrandedWritesTest {
  private static final String KEY = "orders";

  /** S2. No disk is lost, and the old nodes run and reach the cluster. */
  @Test
  void replacedNodesHandOverEvenIfTheyHaveRestartedMeanwhile() {
    assertThat(afterAZoneIsReplaced(true)).containsOnly("paid");
  }

  @Test
  void control_theyDoIfTheyHaveNot() {
    assertThat(afterAZoneIsReplaced(false)).containsOnly("paid");
  }

  /** S51. It has stored the write, and is gone by the time that it should announce it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aStandInThatHasDiedDoesNotKeepAWriteOpenForEver(int index) {
    var story = new Story(1, 7, 1);
    List<Machine> homes = story.homes(KEY);
    List<Machine> others = story.others(KEY);
    SimulatedStorage.of(homes.getFirst()).become(MemoryStorage.Condition.FULL);
    homes.subList(1, 3).forEach(machine -> machine.hangDisk(ofSeconds(2)));
    Machine writer = others.get(index);
    var _ = orders(writer).add("paid");
    story.pass(60);
    List<Machine> standIns = others.stream().filter(it -> it != writer).toList();
    standIns.forEach(Machine::kill);
    standIns.forEach(Machine::start);
    story.pass(3_000);
    SimulatedStorage.of(homes.getFirst()).become(MemoryStorage.Condition.SOUND);
    story.pass(30_000);

    assertThat(story.seating.view().horizon().isCurrent()).isTrue();
  }

  /**
   * S16. The homes are copied first, and the others once their hints have gone home. That lacks the
   * write unless it begins as docs/operations.md says: when no node has data on its way home.
   */
  @Test
  void aBackupThatBeginsWhenNoDataIsOnItsWayHomeHasWhatWasAcknowledgedBeforeIt() {
    var story = new Story(1, 7);
    List<Machine> homes = story.homes(KEY);
    List<Machine> others = story.others(KEY);
    long view = story.seating.view().number();
    Damage cut = story.isolate(homes);
    story.pass(3_500);
    story.await(orders(others.getFirst()).add("paid"));
    // A node must know that it has such data without another look at its disk.
    others.forEach(machine -> machine.hangDisk(ofSeconds(2)));
    story.pass(200);
    story.simulation.after(ofSeconds(3), cut::heal);

    story.simulation.runUntil(
        ofSeconds(15),
        () -> others.stream().allMatch(it -> story.on(it).metrics().shardsToHandOver() == 0));
    homes.forEach(Machine::backUpDisk);
    story.pass(8_000);
    others.forEach(Machine::backUpDisk);
    assertThat(story.seating.view().number()).isEqualTo(view);
    story.simulation.machines().forEach(Machine::kill);
    story.simulation.machines().forEach(Machine::restoreOldDisk);
    story.simulation.machines().forEach(Machine::start);
    story.awaitRest();

    assertThat(story.await(orders(homes.getFirst()).read())).containsOnly("paid");
  }

  /** The adder has not noticed the cut yet, so its first copies went to the homes. */
  @Test
  void aRemoveUndoesAnAddWhoseHomesFellSilentWhileItWasMade() {
    var story = new Story(1, 8);
    List<Machine> others = story.others(KEY);
    Machine adder = others.getFirst();
    story.pass(5_000);
    Damage cut = story.simulation.network().cut(List.of(List.of(adder), story.homes(KEY)));
    // The shard's first such write goes to every member, and the remover must have no copy.
    var view = adder.node().view().orElseThrow();
    String first =
        IntStream.range(0, 100_000)
            .mapToObj(it -> "first " + it)
            .filter(it -> view.shardOf(it) == view.shardOf(KEY))
            .findFirst()
            .orElseThrow();
    var _ = StateCluster.state(adder.node()).flag(first).enable();
    story.await(orders(adder).add("cancelled"));
    Machine remover =
        others.stream()
            .filter(it -> !SimulatedStorage.of(it).hasRowsUnder(KEY))
            .findFirst()
            .orElseThrow();

    story.await(orders(remover).remove("cancelled"));
    cut.heal();
    story.awaitRest();

    assertThat(story.await(orders(remover).read())).isEmpty();
  }

  /** S17. The remover reaches every node, and all answer at once, but it asks only the homes. */
  @Test
  void aRemoveUndoesAnAcknowledgedAddThatNodesInItsReachHave() {
    var story = new Story(1, 8);
    List<Machine> homes = story.homes(KEY);
    List<Machine> others = story.others(KEY);
    Machine adder = others.getFirst();
    Damage cut = story.simulation.network().cut(List.of(List.of(adder), homes));
    story.pass(10_000);
    story.await(orders(adder).add("cancelled"));
    Machine remover =
        others.stream()
            .filter(it -> !SimulatedStorage.of(it).hasRowsUnder(KEY))
            .findFirst()
            .orElseThrow();

    story.await(orders(remover).remove("cancelled"));
    cut.heal();
    story.awaitRest();

    assertThat(story.await(orders(remover).read())).isEmpty();
  }

  /**
   * S41. Each announcement waits for the members that have just fallen silent. The first stand-in
   * was chosen while two homes were expected to answer, and must not begin its own after the rest.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aWriteIsAcknowledgedThoughItsHomesFallSilentAndThenAnotherMember(int silent) {
    var story = new Story(1, 7);
    List<Machine> homes = story.homes(KEY);
    List<Machine> others = story.others(KEY);
    story.isolate(homes.subList(0, 1));
    story.pass(5_000);
    story.isolate(homes.subList(1, 3));
    var outcome = orders(others.getFirst()).add("paid").outcome();
    story.pass(2_600);
    story.isolate(List.of(others.get(silent)));

    assertThat(story.await(outcome)).isInstanceOf(WriteOutcome.Acknowledged.class);
  }

  /** S3150. Each node that got it would be a holder, whom every agreed read must ask. */
  @Test
  void aWriteWhoseHomesAreSlowButHeardGoesOnlyToItsStandIns() {
    var story = new Story(1, 16);
    List<Machine> others = story.others(KEY);
    story.homes(KEY).forEach(home -> home.hangDisk(ofSeconds(10)));

    story.await(orders(others.getFirst()).add("paid"));
    story.pass(500);

    assertThat(others).filteredOn(it -> SimulatedStorage.of(it).hasRowsUnder(KEY)).hasSize(3);
  }

  /** Most of its first stand-ins are beyond the cut. */
  @ParameterizedTest
  @ValueSource(ints = {0, 400, 1_200, 2_500})
  void threeOfFortyTakeWritesFromTheFirstMomentOfACut(int millis) {
    var story = new Story(1, 40);
    List<Machine> side = story.others(KEY).subList(20, 23);
    story.isolate(side);
    story.pass(millis);

    assertThat(story.await(orders(side.getFirst()).add("paid").outcome()))
        .isInstanceOf(WriteOutcome.Acknowledged.class);
  }

  private static Set<String> afterAZoneIsReplaced(boolean oldNodesRestart) {
    var simulation = new Simulation(1);
    var scenario = new ReplacedZoneScenario(simulation, ofSeconds(600));
    simulation.start(scenario, ReplacedZoneScenario.MACHINES);
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
    List<Machine> zone =
        List.of(simulation.machine(0), simulation.machine(3), simulation.machine(6));
    Damage cut = simulation.network().isolate(zone.toArray(Machine[]::new));
    for (Machine original : zone) {
      Machine successor = simulation.replace(original);
      successor.start();
      simulation.runUntil(ofSeconds(30), () -> successor.node().view().isPresent());
    }
    await(simulation, orders(zone.getFirst()).add("paid"));

    if (oldNodesRestart) {
      zone.forEach(Machine::restartAlthoughReplaced);
    }
    cut.heal();
    simulation.runFor(ofSeconds(120));
    assertThat(simulation.machine(1).node().part(Membership.class).status().removed()).isEmpty();

    return await(simulation, orders(simulation.machine(1)).read());
  }

  private static SharedSet<String> orders(Machine machine) {
    return StateCluster.state(machine.node()).set(KEY, String.class);
  }

  private static <T> T await(Simulation simulation, CompletableFuture<T> future) {
    simulation.runUntil(ofSeconds(30), future::isDone);
    return future.join();
  }
}
