package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.disk.MemoryStorage.Condition;
import dev.troupe.state.service.StateService;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is left when disks are lost, replaced or hang. */
class LostDisksTest {
  private static final String KEY = "key";

  @Test
  void anElementThatWasAddedTwiceStaysRemovedWhenTwoHomesAreLost() {
    var story = new Story(1, 5);
    List<Machine> homes = story.homes(KEY);
    SharedSet<String> set = story.on(story.others(KEY).getFirst()).set(KEY, String.class);
    story.await(set.add("e"));
    var cut = story.isolate(List.of(homes.get(2)));
    story.pass(4_000);
    story.await(set.add("e"));
    story.await(set.remove("e"));

    story.loseDisksAndHeal(homes.subList(0, 2), cut);

    assertThat(story.await(set.read())).isEmpty();
  }

  @Test
  void aRemoveUndoesAnEarlierAddThatOnlyOneHomeKnowsToBeRepeated() {
    var story = new Story(1, 6);
    List<Machine> homes = story.homes(KEY);
    List<Machine> others = story.others(KEY);
    SharedSet<String> set = story.on(others.getFirst()).set(KEY, String.class);
    story.await(set.add("e"));
    var first = story.isolate(others);
    story.pass(4_000);
    story.await(set.add("e"));
    var second = story.isolate(homes.subList(1, 3));
    first.heal();
    story.pass(4_000);
    story.await(set.remove("e"));

    story.loseDisksAndHeal(homes.subList(0, 1), second);

    assertThat(story.await(set.read())).isEmpty();
  }

  @Test
  void aSecondRemoveCompletesTheSameNodesFirstThatReachedOneDisk() {
    var story = new Story(1, 6);
    List<Machine> homes = story.homes(KEY);
    Machine writer = story.others(KEY).getFirst();
    SharedSet<String> set = story.on(writer).set(KEY, String.class);
    story.await(set.add("e"));
    SimulatedStorage.of(writer).become(Condition.FULL);
    var first = story.isolate(List.of(writer, homes.getFirst()));
    var second = story.isolate(homes.subList(1, 3));
    assertThat(story.await(set.remove("e").outcome())).isInstanceOf(WriteOutcome.Unknown.class);
    SimulatedStorage.of(writer).become(Condition.SOUND);
    first.heal();
    story.pass(4_000);
    story.await(set.remove("e"));

    story.loseDisksAndHeal(homes.subList(0, 1), second);

    assertThat(story.await(set.read())).isEmpty();
  }

  @Test
  void aGroupKeepsItsAbsentHomeWhileTheOtherTwoHaveLostTheirDisks() {
    var story = new Story(4, 5);
    List<Machine> homes = story.homes(KEY);
    SharedSet<String> set = story.on(story.others(KEY).getFirst()).set(KEY, String.class);
    story.await(set.add("e"));
    List<Machine> damaged = homes.subList(1, 3);

    homes.forEach(Machine::crash);
    for (Machine home : damaged) {
      home.emptyDisk();
      SimulatedStorage.of(home).become(MemoryStorage.Condition.FULL);
      home.start();
    }
    for (int second = 0; second < 15; second++) {
      var _ = set.add("so that the full disks keep failing");
      story.pass(1000);
    }
    damaged.forEach(home -> SimulatedStorage.of(home).become(MemoryStorage.Condition.SOUND));
    story.pass(15_000);

    var early = set.read().exceptionally(_ -> Set.of("e"));
    assertThat(story.await(early)).as("an answer without the only copy").contains("e");
    homes.getFirst().start();
    story.awaitRest();
    assertThat(story.await(set.read())).contains("e");
  }

  @Test
  void replacingEveryDiskInTurnLosesNothingIfEachNodeIsAwaited() {
    var story = new Story(2, 3);
    List<Integer> elements = IntStream.range(0, 20_000).boxed().toList();
    story.await(story.on(0).set(KEY, Integer.class).addAll(elements));

    for (Machine machine : story.simulation.machines()) {
      machine.kill();
      machine.slowDisk(Duration.ofSeconds(20));
      startEmpty(machine);
      story.await(machine.node().part(StateService.class).whenReady());
    }
    story.awaitRest();

    assertThat(story.await(story.on(0).set(KEY, Integer.class).read()).size()).isEqualTo(20_000);
  }

  @Test
  void aDiskThatHangsKeepsNoOtherNodeFromCatchingUp() {
    var story = new Story(3, 7);
    Machine restarted = story.homes(KEY).getFirst();
    Machine hung = story.others(KEY).getFirst();
    story.await(story.on(restarted).set(KEY, String.class).add("e"));

    hung.hangDisk(Duration.ofSeconds(40));
    restarted.kill();
    startEmpty(restarted);
    story.pass(25_000);

    assertThat(story.on(restarted).metrics().shardsCatchingUp()).isZero();
    assertThat(story.on(hung).metrics().diskHealthy()).isFalse();
    story.awaitRest();
  }

  @Test
  void whatWasPulledForADiskThatIsLostSinceDoesNotPassForAll() {
    var story = new Story(4, 4);
    List<Machine> homes = story.homes(KEY);
    State antiEntropyServer = story.on(homes.get(0));
    State antiEntropyClient = story.on(homes.get(2));
    story.await(antiEntropyServer.set(KEY, String.class).add("old"));
    var cut = story.isolate(List.of(homes.get(2)));
    story.pass(4_000);
    story.await(antiEntropyServer.set(KEY, String.class).add("new"));
    story.isolate(List.of(homes.get(1), story.others(KEY).getFirst()));
    story.pass(4_000);
    cut.heal();
    long sent = antiEntropyServer.metrics().repairBytes();
    story.simulation.runUntil(
        Duration.ofSeconds(5), () -> antiEntropyServer.metrics().repairBytes() > sent);

    homes.get(0).hangDisk(Duration.ofSeconds(5));
    story.pass(500);
    homes.get(0).slowDisk(Duration.ofSeconds(20));
    SimulatedStorage.of(homes.get(2)).become(Condition.DAMAGED);
    var read = antiEntropyClient.replica(homes.get(2).name()).set(KEY, String.class).read();
    story.pass(4_000);

    assertThat(read).isNotCompleted();
    assertThat(
            story.await(
                antiEntropyClient.replica(homes.get(2).name()).set(KEY, String.class).read()))
        .containsOnly("old", "new");
  }

  @Test
  void aGroupDoesNotMoveOnWhileItsOnlyCopyIsAwayAndTheOtherHomesHaveNoDisk() {
    var story = new Story(5, 5);
    List<Machine> homes = story.homes(KEY);
    SharedSet<String> set = story.on(story.others(KEY).getFirst()).set(KEY, String.class);
    story.await(set.add("e"));
    story.awaitRest();

    homes.forEach(Machine::kill);
    for (Machine machine : homes.subList(1, 3)) {
      machine.emptyDisk();
      SimulatedStorage.of(machine).become(Condition.FULL);
      machine.start();
    }
    for (int tenth = 0; tenth < 900; tenth++) {
      set.add("a write that keeps them failing");
      story.pass(100);
    }
    homes.subList(1, 3).forEach(machine -> SimulatedStorage.of(machine).become(Condition.SOUND));
    story.pass(10_000);

    assertNoReadMissesTheOnlyCopy(story, set, homes.getFirst());
  }

  @Test
  void aSilentHomeIsWaitedForIfTheOtherTwoLoseTheirDisksBeforeItsHeirHasCaughtUp() {
    var story = new Story(6, 5);
    List<Machine> homes = story.homes(KEY);
    List<Machine> others = story.others(KEY);
    SharedSet<String> set = story.on(others.getFirst()).set(KEY, String.class);
    story.await(set.add("e"));
    story.awaitRest();
    var cut = story.isolate(others);
    homes.getFirst().crash();
    story.simulation.runUntil(
        Duration.ofSeconds(20),
        () -> !story.on(others.getFirst()).homes(KEY).contains(homes.getFirst().name()));

    homes.subList(1, 3).forEach(Machine::crash);
    homes.subList(1, 3).forEach(LostDisksTest::startEmpty);
    cut.heal();
    story.pass(15_000);

    assertNoReadMissesTheOnlyCopy(story, set, homes.getFirst());
  }

  @Test
  void aRemoveWaitsForTheWritersOwnFailingDiskIfTheOtherTwoCopiesOfItsAddAreLost() {
    var story = new Story(3, 6);
    List<Machine> others = story.others(KEY);
    Machine writer = others.getFirst();
    SharedSet<String> set = story.on(writer).set(KEY, String.class);
    var cut = story.isolate(others);
    story.pass(4_000);
    story.await(set.add("e"));
    SimulatedStorage.of(writer).become(Condition.NOT_SYNCING);
    others.subList(1, 3).forEach(Machine::crash);
    story.await(set.add("so that the disk fails").outcome());
    others.subList(1, 3).forEach(LostDisksTest::startEmpty);
    cut.heal();
    story.pass(4_000);

    var remove = set.remove("e").retrying(Duration.ofSeconds(30));
    story.pass(6_000);
    SimulatedStorage.of(writer).become(Condition.SOUND);
    story.await(remove);
    story.awaitRest();

    assertThat(story.await(set.read())).doesNotContain("e");
  }

  private static void assertNoReadMissesTheOnlyCopy(
      Story story, SharedSet<String> set, Machine stoppedHolder) {
    assertThat(story.await(set.read().exceptionally(_ -> Set.of("e"))))
        .as("unless it is refused")
        .contains("e");
    stoppedHolder.start();
    story.awaitRest();
    assertThat(story.await(set.read())).contains("e");
  }

  private static void startEmpty(Machine machine) {
    machine.emptyDisk();
    machine.start();
  }
}
