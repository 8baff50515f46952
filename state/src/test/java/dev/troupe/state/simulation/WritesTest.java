package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedCounter;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.state.Write;
import dev.troupe.state.WriteFailedException;
import dev.troupe.state.WriteOutcome.Refused;
import dev.troupe.state.WriteOutcome.Unknown;
import dev.troupe.state.WriteOutcome.Why;
import dev.troupe.state.WrongTypeException;
import dev.troupe.state.disk.MemoryStorage.Condition;
import dev.troupe.state.service.StateService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When a write is acknowledged, refused or unknown. */
class WritesTest {
  private static final String KEY = "key";

  /** A removal waits for every home in reach, so its time counts from the end of the streams. */
  @Test
  void theSilentDeathOfAHomeDelaysNoWriteByMoreThanAQuarterOfASecond() {
    for (int seed = 0; seed < 6; seed++) {
      var story = new Story(seed, 5);
      List<Machine> machines = story.simulation.machines();
      Machine victim = story.homes(KEY).get(seed % 3);
      var delays = new ArrayList<CompletableFuture<Long>>();
      story.simulation.after(Duration.ofMillis(200 + seed), victim::crash);
      long streamsEnd = story.simulation.now() + Duration.ofMillis(3_200 + seed).toNanos();
      for (int i = 0; i < 800; i++) {
        Machine writer = machines.get(i % 5);
        if (writer != victim) {
          long now = story.simulation.now();
          long start = i % 2 == 0 ? now : Math.max(now, streamsEnd);
          SharedSet<Integer> set = story.on(writer).set(KEY, Integer.class);
          delays.add(
              (i % 2 == 0 ? set.add(i) : set.remove(i - 3))
                  .thenApply(_ -> story.simulation.now() - start));
        }
        story.pass(5);
      }
      delays.forEach(delay -> assertThat(story.await(delay)).isLessThan(250_000_000L));
    }
  }

  @Test
  void withTwoNodesInReachNothingIsAcknowledgedAndARetryCountsOnce() {
    var story = new Story(1, 5);
    SharedCounter counter = story.on(0).counter(KEY);
    var cut =
        story.isolate(
            List.of(
                story.simulation.machine(0),
                story.homes(KEY).stream().filter(m -> m.index() != 0).findFirst().orElseThrow()));

    Write unknown = counter.add(1);
    assertThat(story.await(unknown.outcome())).isInstanceOf(Unknown.class);
    assertThatThrownBy(unknown::join).hasCauseInstanceOf(WriteFailedException.class);
    Write refused = counter.add(10);
    assertRefused(story, refused, Why.UNAVAILABLE, "reaches only 2");
    assertRefused(story, counter.add(100), Why.UNAVAILABLE, "reaches only 2");
    assertThat(story.await(unknown.retry().outcome())).isInstanceOf(Unknown.class);
    cut.heal();
    story.awaitRest();
    for (int i = 0; i < 2; i++) {
      story.await(
          Clients.all(List.of(unknown.retry(), unknown.retry(), refused.retry(), refused.retry())));
    }

    assertThat(story.await(story.on(3).counter(KEY).read())).isEqualTo(11);
  }

  @Test
  void aSideWithNoHomeTakesAddsButCannotRemove() {
    var story = new Story(2, 6);
    SharedSet<String> set = story.on(story.others(KEY).getFirst()).set(KEY, String.class);
    story.await(set.add("old"));
    var cut = story.isolate(story.others(KEY));

    story.await(set.add("new"));
    assertRefused(story, set.remove("old"), Why.UNAVAILABLE, "no home");
    assertThatThrownBy(() -> story.await(set.read()))
        .hasCauseInstanceOf(StateUnavailableException.class);
    cut.heal();
    story.awaitRest();

    assertThat(story.await(set.read())).containsOnly("old", "new");
    story.others(KEY).forEach(other -> assertThat(SimulatedStorage.of(other).bytes()).isZero());
  }

  @Test
  void aRemoveSeesTheNodesOwnAddBeforeAnyHomeHasItEvenOnASlowDisk() {
    var story = new Story(3, 7);
    Machine writer = story.others(KEY).getFirst();
    SharedSet<String> set = story.on(writer).set(KEY, String.class);
    var cut = story.isolate(story.others(KEY));
    story.pass(4_000);
    writer.slowDisk(Duration.ofSeconds(20));
    for (int i = 0; i < 20; i++) {
      story.await(set.add("e" + i));
    }
    cut.heal();

    story.await(
        Clients.all(
            IntStream.range(0, 20)
                .mapToObj(i -> set.remove("e" + i).retrying(Duration.ofSeconds(9)))
                .toList()));
    story.awaitRest();

    assertThat(story.await(set.read())).isEmpty();
  }

  @Test
  void aRemoveSeesTheNodesOwnAddWhenAllWhoConfirmedItAreGone() {
    var story = new Story(3, 6);
    List<Machine> homes = story.homes(KEY);
    List<Machine> others = story.others(KEY);
    // In the zone of the one home that it reaches, so the other two copies go to other nodes.
    Machine writer =
        others.stream()
            .filter(m -> m.zone().equals(homes.getFirst().zone()))
            .findFirst()
            .orElseThrow();
    SharedSet<String> set = story.on(writer).set(KEY, String.class);
    var first = story.isolate(homes.subList(1, 3));
    story.pass(4_000);
    story.await(set.add("e"));
    var second = story.isolate(List.of(writer, homes.get(1), homes.get(2)));
    story.pass(4_000);
    first.heal();
    story.await(set.remove("e").retrying(Duration.ofSeconds(9)));
    second.heal();
    story.awaitRest();

    assertThat(story.await(set.read())).isEmpty();
  }

  @Test
  void aRemoveRightAfterAHealSeesAnotherNodesAddThatNoHomeHasYet() {
    var story = new Story(3, 7);
    List<Machine> others = story.others(KEY);
    SharedSet<String> remover = story.on(others.get(3)).set(KEY, String.class);
    List<Machine> side = others.subList(0, 3);
    var fromHomes = story.simulation.network().cut(List.of(side, story.homes(KEY)));
    var fromAll = story.isolate(side);
    story.pass(4_000);
    story.await(story.on(side.getFirst()).set(KEY, String.class).add("e"));
    fromAll.heal();
    story.pass(1_500);

    story.await(remover.remove("e"));
    fromHomes.heal();
    story.awaitRest();

    assertThat(story.await(remover.read())).isEmpty();
  }

  @Test
  void aNodeWhoseDiskHasFailedDoesNotAcknowledgeARemoveThatMayMissItsOwnAdd() {
    var story = new Story(3, 6);
    List<Machine> others = story.others(KEY);
    SharedSet<String> set = story.on(others.getFirst()).set(KEY, String.class);
    var cut = story.isolate(others);
    story.await(set.add("e"));
    story.isolate(others.subList(1, 3));
    SimulatedStorage.of(others.getFirst()).become(Condition.DAMAGED);
    story.pass(4_000);
    cut.heal();
    story.pass(4_000);

    assertRefused(story, set.remove("e"), Why.UNAVAILABLE, "for sure");
  }

  @Test
  void aWriteThatMissesAHomeStillLiesInThreeZones() {
    var story = new Story(4, 6);
    for (int i = 0; i < 12; i++) {
      String key = "zones/" + i;
      Machine away = story.homes(key).getFirst();
      SimulatedStorage.of(away).become(Condition.FULL);
      story.await(story.on(story.homes(key).getLast()).flag(key).enable());

      assertThat(story.simulation.machines().stream().filter(m -> holds(m, key)).map(Machine::zone))
          .containsOnly("z0", "z1", "z2");
      SimulatedStorage.of(away).become(Condition.SOUND);
      story.awaitRest();
    }
  }

  @Test
  void aDiskThatCannotSyncGivesNoAcknowledgement() {
    var story = new Story(5, 3);
    SimulatedStorage.of(story.simulation.machine(1)).become(Condition.NOT_SYNCING);

    Write write = story.on(0).flag(KEY).enable();
    assertThat(story.await(write.outcome())).isInstanceOf(Unknown.class);
    assertThat(story.await(write.retry().outcome())).isInstanceOf(Unknown.class);
    assertThat(story.on(1).metrics().diskHealthy()).isFalse();
    SimulatedStorage.of(story.simulation.machine(1)).become(Condition.SOUND);

    story.await(write.retrying(Duration.ofSeconds(30)));
  }

  @Test
  void aWriteOutlastsAShortFailureOfADiskThatItNeeds() {
    var story = new Story(5, 3);
    SimulatedStorage disk = SimulatedStorage.of(story.simulation.machine(1));
    disk.become(Condition.FULL);
    story.simulation.after(Duration.ofMillis(100), () -> disk.become(Condition.SOUND));

    story.await(story.on(0).flag(KEY).enable());
  }

  @Test
  void aKeyKeepsItsTypeUntilItIsDeleted() {
    var story = new Story(6, 5);
    State state = story.on(0);
    story.await(state.set(KEY, String.class).add("a"));

    String clear = "'key' holds a set<String>, not a ";
    assertRefused(story, state.set(KEY, Long.class).add(1L), Why.WRONG_TYPE, clear + "set<Long>");
    assertRefused(story, state.counter(KEY).increment(), Why.WRONG_TYPE, clear + "counter");
    assertRefused(story, state.flag(KEY).disable(), Why.WRONG_TYPE, clear + "flag");
    assertThatThrownBy(() -> story.await(state.flag(KEY).read()))
        .hasCauseInstanceOf(WrongTypeException.class);
    assertThatThrownBy(() -> story.await(state.flag(KEY).subscribe(_ -> {}).ended()))
        .hasMessageContaining(clear);
    assertThat(story.await(state.set(KEY, String.class).read())).containsOnly("a");

    story.await(state.delete(KEY));
    story.await(state.counter(KEY).increment());
    assertThat(story.await(state.counter(KEY).read())).isOne();
  }

  @Test
  void badInputIsAClearError() {
    var story = new Story(7, 3);
    State state = story.on(0);
    String large = "x".repeat(State.MAX_WRITE_BYTES);

    assertRefused(
        story, state.register(KEY, String.class).set(large), Why.TOO_LARGE, "limit is 1048576");
    assertRefused(
        story,
        state.set(KEY, String.class).add(large.substring(0, 20_000)),
        Why.TOO_LARGE,
        "limit is 16384");
    for (String key : List.of("", "a\0b", "\ud800", large)) {
      assertThatThrownBy(() -> state.flag(key)).isInstanceOf(IllegalArgumentException.class);
    }
    assertThatThrownBy(() -> state.set(KEY, Object.class).add(new StringBuilder()))
        .isInstanceOf(InvalidMessageException.class);
    story.await(state.register(KEY, String.class).set(large.substring(1_000)));
    assertThat(story.await(state.register(KEY, String.class).read())).hasSize(1);
  }

  @Test
  void anIncrementWithNoHomeInReachDoesNotBringBackWhatWasResetBefore() {
    var story = new Story(8, 6);
    List<Machine> others = story.others(KEY);
    SharedCounter counter = story.on(others.getFirst()).counter(KEY);
    story.await(counter.add(1_000));

    for (Machine resetter : others.subList(0, 2)) {
      story.await(story.on(resetter).counter(KEY).reset());
      var cut = story.isolate(others);
      story.pass(4_000);
      IntStream.range(0, 5).forEach(_ -> story.await(counter.increment()));
      cut.heal();
      story.awaitRest();
      story.pass(2_000);

      assertThat(story.await(counter.read())).isEqualTo(5);
      assertThat(story.on(story.homes(KEY).getFirst()).metrics().rows()).isOne();
    }
  }

  @Test
  void aValueThatItsWriterReplacedBeyondACutDoesNotComeBack() {
    var story = new Story(8, 6);
    List<Machine> others = story.others(KEY);
    SharedRegister<String> register = story.on(others.getFirst()).register(KEY, String.class);
    story.await(register.set("first"));
    var cut = story.isolate(others);
    story.pass(4_000);
    story.await(register.set("second"));
    story.await(story.on(others.getLast()).register(KEY, String.class).set("third"));
    cut.heal();
    story.awaitRest();

    assertThat(story.await(register.read())).containsOnly("third");
  }

  @Test
  void aSetIsRefusedIfItsNodeHasForgottenAnOlderValueThatIsOutOfReach() {
    var story = new Story(8, 6);
    List<Machine> others = story.others(KEY);
    var map = story.on(others.getFirst()).map(KEY, Integer.class, Kind.register(Integer.class));
    story.await(
        Clients.all(IntStream.rangeClosed(0, 100_000).mapToObj(n -> map.at(n).set(n)).toList()));
    var cut = story.isolate(others);
    story.pass(4_000);

    assertThat(story.await(map.at(0).set(-1).outcome())).isInstanceOf(Refused.class);
    story.await(map.at(100_000).set(-1));
    cut.heal();
    story.await(map.at(0).set(-1).retrying(Duration.ofSeconds(10)));
  }

  @Test
  void troupesOwnKeysCanBeNeitherUsedNorListed() {
    var story = new Story(8, 3);
    State state = story.on(0);
    State own = story.simulation.machine(0).node().part(StateService.class).ownState();
    story.await(own.set("troupe/kept/1", String.class).add("room"));
    List<String> neighbours = IntStream.range(0, 20).mapToObj(n -> "troupe" + n).sorted().toList();
    neighbours.forEach(key -> story.await(state.flag(key).enable()));

    assertThatThrownBy(() -> state.set("troupe/kept/1", String.class))
        .hasMessageContaining("reserved");
    assertThatThrownBy(() -> state.replica("n1").delete("troupe/kept/1"))
        .hasMessageContaining("reserved");
    assertThat(story.await(state.keys("", 100)).items()).isEqualTo(neighbours);
  }

  @Test
  void tooManyWritesInFlightAreRefused() {
    var story = new Story(8, 3);
    SharedSet<Integer> set = story.on(0).set(KEY, Integer.class);
    List<Integer> batch = IntStream.range(0, 25_000).boxed().toList();

    assertThat(Stream.generate(() -> set.addAll(batch)).limit(10).toList())
        .noneMatch(Write::isDone);
    assertRefused(story, set.add(-1), Why.OVERLOADED, "too many writes in flight");
  }

  private static boolean holds(Machine machine, String key) {
    return !SimulatedStorage.of(machine).recovered().keys(key, "", 1, key::equals).isEmpty();
  }

  private static void assertRefused(Story story, Write write, Why why, String detail) {
    assertThat(story.await(write.outcome()))
        .isInstanceOfSatisfying(
            Refused.class,
            refused -> {
              assertThat(refused.why()).isEqualTo(why);
              assertThat(refused.detail()).contains(detail);
            });
  }
}
