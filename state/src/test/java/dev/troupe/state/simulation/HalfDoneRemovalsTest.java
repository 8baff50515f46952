package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.view.Shards;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.state.Kind;
import dev.troupe.state.Presence;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.disk.MemoryStorage.Condition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * A write with an unknown outcome has taken a row away on too few disks. Another node's write then
 * finds nothing there, and must all the same stay done when those disks are lost.
 */
class HalfDoneRemovalsTest {
  private static final String KEY = "key";

  private final Story story = new Story(1, 6);
  private final List<Machine> homes = story.homes(KEY);
  private final List<Machine> others = story.others(KEY);
  private final Machine first = homes.getFirst();
  private final Machine second = others.getFirst();

  @Test
  void aRemoveStaysDoneWhenTheTwoHomesThatHadHiddenTheElementAreLost() {
    story.await(set(second).add("e"));
    Damage away = story.isolate(homes.subList(2, 3));
    Damage alone = story.isolate(homes.subList(0, 2));
    awaitUnknown(set(first).remove("e"));
    alone.heal();
    story.pass(4_000);
    story.await(set(second).remove("e"));

    story.loseDisksAndHeal(homes.subList(0, 2), away);

    assertThat(story.await(set(second).read())).isEmpty();
  }

  @Test
  void soItDoesIfTheWitnessHasRestartedInBetween() {
    story.await(set(second).add("e"));
    Damage away = story.isolate(homes.subList(2, 3));
    Damage alone = story.isolate(homes.subList(0, 2));
    awaitUnknown(set(first).remove("e"));
    alone.heal();
    for (Machine home : homes.subList(0, 2)) {
      home.crash();
      home.start();
      story.pass(4_000);
    }
    story.await(set(second).remove("e"));

    story.loseDisksAndHeal(homes.subList(0, 2), away);

    assertThat(story.await(set(second).read())).isEmpty();
  }

  @Test
  void soItDoesIfTheWitnessNeverHadTheRowAndLearntOfItsRemovalByRepair() {
    Machine witness = homes.get(1);
    Damage late = story.isolate(List.of(witness));
    story.pass(4_000);
    story.await(set(first).add("e"));
    Machine hint = others.stream().filter(this::holdsKey).findFirst().orElseThrow();
    Machine remover = others.stream().filter(other -> other != hint).findFirst().orElseThrow();
    Damage away = story.isolate(List.of(homes.get(2), hint));
    Damage alone = story.isolate(List.of(first));
    awaitUnknown(set(first).remove("e"));
    alone.heal();
    late.heal();
    story.pass(4_000);
    Damage gone = story.isolate(List.of(first));
    story.await(story.on(remover).delete(KEY));

    gone.heal();
    story.loseDisksAndHeal(homes.subList(0, 2), away);

    assertThat(story.await(set(second).read())).isEmpty();
  }

  @Test
  void aRemoveOfOneElementCompletesTheDeletionOfItsKey() {
    story.await(rooms(second).at("lobby").add("e"));

    leaveHalfDoneAndThen(
        () -> story.on(first).delete(KEY), () -> rooms(second).at("lobby").remove("e"));

    assertThat(story.await(rooms(second).read())).isEmpty();
  }

  @Test
  void aRemoveOfOneElementCompletesThatOfTheEntryAboveIt() {
    story.await(rooms(second).at("lobby").add("e"));

    leaveHalfDoneAndThen(
        () -> rooms(first).remove("lobby"), () -> rooms(second).at("lobby").remove("e"));

    assertThat(story.await(rooms(second).read())).isEmpty();
  }

  @Test
  void aDeletionCompletesTheRemoveOfAnElementWithinIt() {
    story.await(rooms(second).at("lobby").add("e"));

    leaveHalfDoneAndThen(
        () -> rooms(first).at("lobby").remove("e"), () -> story.on(second).delete(KEY));

    assertThat(story.await(rooms(second).read())).isEmpty();
  }

  @Test
  void aFlagStaysOff() {
    story.await(story.on(second).flag(KEY).enable());

    leaveHalfDoneAndThen(
        () -> story.on(first).flag(KEY).disable(), () -> story.on(second).flag(KEY).disable());

    assertThat(story.await(story.on(second).flag(KEY).read())).isFalse();
  }

  @Test
  void aRegisterKeepsOnlyItsLastValue() {
    story.await(register(others.get(1), "a").set("old"));

    leaveHalfDoneAndThen(
        () -> register(first, "a").set("unknown"), () -> register(second, "a").set("last"));

    assertThat(story.await(register(second, "a").read())).containsOnly("last");
  }

  @Test
  void aCounterStaysReset() {
    story.await(story.on(first).counter(KEY).add(7));

    leaveHalfDoneAndThen(
        () -> story.on(first).counter(KEY).increment(),
        () -> story.on(second).counter(KEY).reset());

    assertThat(story.await(story.on(second).counter(KEY).read())).isZero();
  }

  @Test
  void aWriteNextToAHalfDoneSetDoesNotTakeTheOldValueAwayWithoutTheNew() {
    story.await(register(second, "a").set("old"));

    leaveHalfDoneAndThen(
        () -> register(first, "a").set("unknown"), () -> register(second, "b").clear());

    assertThat(story.await(register(second, "a").read())).isEqualTo(Set.of("old"));
  }

  @Test
  void anElementThatWasAddedTwiceStaysRemovedIfItsFirstRowWentOnOneDisk() {
    story.await(set(first).add("e"));
    Damage away = story.isolate(homes.subList(1, 3));
    story.pass(4_000);
    Write again = set(first).add("e");
    story.simulation.runUntil(
        Duration.ofSeconds(1), () -> others.stream().filter(this::holdsKey).count() == 2);
    others.forEach(machine -> SimulatedStorage.of(machine).become(Condition.FULL));
    awaitUnknown(again);
    others.forEach(machine -> SimulatedStorage.of(machine).become(Condition.SOUND));
    story.pass(4_000);
    story.await(set(second).remove("e"));

    story.loseDisksAndHeal(List.of(first), away);

    assertThat(story.await(set(second).read())).isEmpty();
  }

  @Test
  void nothingIsLeftOfAHalfDoneRemoveOnceItHasReachedAllHomes() {
    story.await(set(second).add("e"));
    Damage alone = story.isolate(List.of(first));
    awaitUnknown(set(first).remove("e"));
    first.crash();
    first.start();
    alone.heal();
    story.awaitRest();

    assertThat(story.await(story.on(second).keys("", 10)).items()).isEmpty();
    story.simulation.runUntil(
        Duration.ofSeconds(15),
        () -> homes.stream().allMatch(home -> story.on(home).metrics().rows() == 0));
  }

  @Test
  void aTrackThatGetsNowhereLeavesTheProcessItsOldEntry() {
    Pid<?> process = second.node().part(StandIns.class).spawn(_ -> {});
    Presence<String> presence = story.on(second).presence(KEY, String.class);
    story.await(presence.track(process, "old"));

    List<Machine> all = story.simulation.machines();
    all.forEach(machine -> SimulatedStorage.of(machine).become(Condition.FULL));
    awaitUnknown(presence.track(process, "new"));
    all.forEach(machine -> SimulatedStorage.of(machine).become(Condition.SOUND));
    story.pass(10_000);

    assertThat(story.await(presence.read())).isEqualTo(Map.of(process, "old"));
    story.await(presence.untrack(process));
    assertThat(story.await(presence.read())).isEmpty();
  }

  /** The first write gets to one home, which is the second's only witness and loses its disk. */
  private void leaveHalfDoneAndThen(Supplier<Write> halfDone, Supplier<Write> acknowledged) {
    Damage away = story.isolate(homes.subList(1, 3));
    Damage alone = story.isolate(List.of(first));
    awaitUnknown(halfDone.get());
    alone.heal();
    story.pass(4_000);
    story.await(acknowledged.get());
    story.loseDisksAndHeal(List.of(first), away);
  }

  /** One that has outwaited a silent node is sent for longer, and a heal must not complete it. */
  private void awaitUnknown(Write write) {
    assertThat(story.await(write.outcome())).isInstanceOf(WriteOutcome.Unknown.class);
    story.pass(1_500);
  }

  private boolean holdsKey(Machine machine) {
    int shard = Shards.of(KEY, StateCluster.SHARDS);
    var disk = SimulatedStorage.of(machine).recovered();
    return !disk.within(shard, KEY, Bytes.EMPTY, Bytes.EMPTY, 1, false).rows().isEmpty();
  }

  private SharedSet<String> set(Machine machine) {
    return story.on(machine).set(KEY, String.class);
  }

  private SharedMap<String, SharedSet<String>, Set<String>> rooms(Machine machine) {
    return story.on(machine).map(KEY, String.class, Kind.set(String.class));
  }

  private SharedRegister<String> register(Machine machine, String entry) {
    return story.on(machine).map(KEY, String.class, Kind.register(String.class)).at(entry);
  }
}
