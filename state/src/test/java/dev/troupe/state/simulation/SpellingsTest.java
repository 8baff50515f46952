package dev.troupe.state.simulation;

import static dev.troupe.state.simulation.ChangedRecords.typeOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.Agreed;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.author.Author;
import dev.troupe.state.simulation.ChangedRecords.Version1;
import dev.troupe.state.simulation.HiddenWritesTest.User;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the search for other spellings costs, and what it must not miss. */
class SpellingsTest {
  private static final AtomicInteger CONSTRUCTED = new AtomicInteger();
  private static final IntFunction<Object> OLD_MEMBERS = new Version1();

  private final Object oldRoom = Version1.AT_DEFAULTS.get(1);
  private final Object newRoom = ChangedRecords.upgradedAtDefaults().get(1);
  private final IntFunction<?> newMembers = ChangedRecords.upgradedMembers();
  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster =
      new TimedCluster(simulation, 64) {
        @Override
        Codec codecForValues() {
          return new Codec();
        }
      };

  private String membersKey = "members";

  SpellingsTest() throws ReflectiveOperationException {}

  record Counted(int number) {
    Counted {
      CONSTRUCTED.incrementAndGet();
    }
  }

  record Channel(int number, String kind) {
    Channel {
      kind = kind.isEmpty() ? "public" : kind;
    }
  }

  /** S30. */
  @Test
  void aLargeCollectionIsReadThroughOnceAndNotForEachCall() {
    cluster.start(3);
    var entries = state(0).map("scores", Counted.class, Kind.register(String.class));
    IntStream.range(0, 2_000)
        .mapToObj(number -> entries.at(new Counted(number)).set("first"))
        .toList()
        .forEach(this::await);
    await(entries.remove(new Counted(0)));
    CONSTRUCTED.set(0);

    for (int number = 1; number <= 10; number++) {
      var key = new Counted(number);
      await(entries.at(key).set("second"));
      assertThat(await(entries.at(key).read())).containsOnly("second");
      assertThat(await(entries.at(key).readAgreed()).value()).containsOnly("second");
      await(entries.remove(key));
    }

    assertThat(CONSTRUCTED).hasValueLessThan(200);
  }

  /** S30. The news take several slices, or are so many that the set is read through again. */
  @Test
  void anotherSpellingIsFoundAmongManyNewRows() {
    cluster.start(3);
    var members = members(0, newMembers);
    await(members.addAll(IntStream.range(100, 5_000).mapToObj(newMembers).toList()));
    await(members.remove(newMembers.apply(100)));

    for (int round = 1; round <= 2; round++) {
      var old = members(1, OLD_MEMBERS);
      int first = 100_000 * round;
      int count = round == 1 ? 3_000 : 20_000;
      await(old.addAll(IntStream.range(first, first + count).mapToObj(OLD_MEMBERS).toList()));
      await(old.add(OLD_MEMBERS.apply(round)));

      await(members.remove(newMembers.apply(round)));

      assertThat(await(members.readAgreed()).value().contains(newMembers.apply(round))).isFalse();
    }
  }

  /** S30. The collection's parts under each spelling are removed in several deltas. */
  @Test
  void aLargeEntryIsRemovedUnderAllItsSpellings() {
    cluster.start(3);
    List<Integer> many = IntStream.range(0, 10_000).boxed().toList();
    var old = state(1).map("seats", typeOf(oldRoom), Kind.set(Integer.class));
    var seats = state(0).map("seats", typeOf(newRoom), Kind.set(Integer.class));
    await(old.at(oldRoom).addAll(many));
    await(seats.at(newRoom).addAll(many.subList(0, 5_000)));

    await(seats.remove(newRoom));

    assertThat(await(seats.readAgreed()).value().size()).isZero();
  }

  /** S31. */
  @Test
  void anEntryThatTwoVersionsSetInTurnIsNeverReadAsEmpty() {
    cluster.start(4);
    await(title(0, "titles", oldRoom).set("first"));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.network().delay(simulation.machine(2), Duration.ofMillis(20));
    simulation.network().delay(simulation.machine(3), Duration.ofMillis(20));
    var reads = new ArrayList<CompletableFuture<Set<String>>>();

    for (int round = 0; round < 40; round++) {
      var reader = round % 4 < 2 ? title(2, "titles", oldRoom) : title(3, "titles", newRoom);
      reads.add(reader.read());
      reads.add(reader.readAgreed().thenApply(Agreed::value));
      await(title(round % 2, "titles", round % 2 == 0 ? oldRoom : newRoom).set("" + round));
      simulation.runFor(Duration.ofMillis(15));
    }

    assertThat(reads).allSatisfy(read -> assertThat(await(read)).isNotEmpty());
  }

  /** S32. A stopping process keeps its name only for the writes that it has begun. */
  @Test
  void aRemoveIsOneWriteOfAProcessThatStops() {
    cluster.start(3);
    await(state(1).set("rooms", typeOf(oldRoom)).add(oldRoom));
    var rooms = state(0).set("rooms", typeOf(newRoom));
    var stopping = new Stopping();
    cluster.author = stopping;

    Write remove = rooms.remove(newRoom);
    stopping.hasStopped = true;

    await(remove);
    assertThat(await(rooms.readAgreed()).value()).isEmpty();
  }

  /** S33. The reader is a home that has missed the write. */
  @Test
  void anAgreedReadAfterAHealLacksNoWriteOfAnotherVersion() {
    cluster.start(5);
    String key = keyWithHomes(true, 0);
    var cut = simulation.network().isolate(simulation.machine(0));
    simulation.runFor(Duration.ofSeconds(4));
    await(title(1, key, newRoom).set("news"));
    cut.heal();
    var reads = new ArrayList<CompletableFuture<Agreed<Set<String>>>>();

    for (int step = 0; step < 400; step++) {
      reads.add(title(0, key, oldRoom).readAgreed());
      simulation.runFor(Duration.ofMillis(5));
    }

    assertThat(reads.stream().map(this::await).filter(Agreed::byAllHomes).map(Agreed::value))
        .containsOnly(Set.of("news"));
  }

  /** S34. */
  @Test
  void removesOfRecordsWithAFilledInFieldRunSideBySide() {
    cluster.start(3);
    var channels = state(0).set("channels", Channel.class);
    List<Channel> all = IntStream.range(0, 1_000).mapToObj(n -> new Channel(n, "")).toList();
    await(channels.addAll(all));
    simulation.network().delay(simulation.machine(0), Duration.ofMillis(10));
    cluster.author = new User(1);

    all.stream().map(channels::remove).toList().forEach(this::await);

    assertThat(await(channels.readAgreed()).value()).isEmpty();
  }

  /** S35. */
  @Test
  void anEntitysFirstSetUnderARecordWaitsForAHome() {
    cluster.start(7);
    String key = keyWithHomes(false, 0, 1, 2);
    cluster.author = new User(1);
    await(title(0, key, oldRoom).set("A"));
    Runnable heal = cutOff(0, 1, 2);
    cluster.author = new User(2);

    Write save = title(1, key, newRoom).set("B");
    WriteOutcome outcome = await(save.outcome());
    heal.run();
    await(save.retry());

    assertThat(await(title(1, key, newRoom).readAgreed()).value()).containsOnly("B");
    assertThat(outcome).isInstanceOf(WriteOutcome.Refused.class);
  }

  /** Its first one has gone to the other version's spelling. */
  @Test
  void itsLaterOnesReplaceThatWithoutAHome() {
    cluster.start(7);
    String key = keyWithHomes(false, 0, 1, 2);
    cluster.author = new User(1);
    await(title(0, key, oldRoom).set("A"));
    cluster.author = new User(2);
    await(title(1, key, newRoom).set("B"));

    Runnable heal = cutOff(0, 1, 2);
    await(title(1, key, newRoom).set("C"));
    heal.run();

    assertThat(await(title(1, key, newRoom).readAgreed()).value()).containsOnly("C");
  }

  /** S38. */
  @Test
  void twoVersionsThatRemoveAndAddAtOnceKeepTheElement() {
    Object before = ChangedRecords.Maker.OLD.make("Hall", "lobby");
    Object after = ChangedRecords.Maker.NEW.make("Hall", "lobby", "");

    assertThat(removeAndAddAtOnce(before, after)).containsOnly(new WriteOutcome.Acknowledged());
  }

  /** S726. */
  @Test
  void alsoIfTheOldOneIsRefusedAtTimesForAFieldThatItDoesNotKnow() {
    assertThat(removeAndAddAtOnce(oldRoom, newRoom))
        .allMatch(ChangedRecords::isDoneOrAmbiguous)
        .contains(new WriteOutcome.Acknowledged());
  }

  /** Returns the outcome of the old version's removal in each round. */
  private List<WriteOutcome> removeAndAddAtOnce(Object before, Object after) {
    cluster.start(3);
    var old = state(1).set("rooms", typeOf(before));
    var rooms = state(0).set("rooms", typeOf(after));
    var outcomes = new ArrayList<WriteOutcome>();

    for (int round = 0; round < 10; round++) {
      List.of(old.add(before), rooms.add(after)).forEach(this::await);
      var removal = old.remove(before);
      List.of(old.add(before), rooms.remove(after), rooms.add(after)).forEach(this::await);
      outcomes.add(await(removal.outcome()));

      assertThat(await(rooms.readAgreed()).value()).containsOnly(after);
    }
    return outcomes;
  }

  /** S25. The entity has many fences, and only its own late add of that member is covered. */
  @Test
  void aFenceCoversOnlyWhatItsWriterWouldHaveReadAsEqual() {
    cluster.start(5);
    var members = members(0, newMembers);
    Runnable heal = addLate(7, 8);
    cluster.author = new User(2);
    for (int number : List.of(7, 9, 10, 11, 12, 13, 14, 15, 16, 17)) {
      await(members.remove(newMembers.apply(number)));
    }
    cluster.author = null;
    await(members(2, OLD_MEMBERS).add(OLD_MEMBERS.apply(9)));

    heal.run();

    assertThat(await(members.readAgreed()).value())
        .containsOnly(newMembers.apply(8), newMembers.apply(9));
  }

  /** S25. The add gets to the homes after the remove has searched, and before its fence. */
  @Test
  void aLateAddThatOvertakesTheFenceIsRemovedToo() {
    cluster.start(7);
    membersKey = keyWithHomes(false, 0, 1);
    var members = members(0, newMembers);
    Runnable heal = addLate(7);
    cluster.author = new User(2);
    var held = new ArrayList<Runnable>();
    cluster.heldTasks.put(simulation.machine(0).name(), held);
    Write remove = members.remove(newMembers.apply(7));
    simulation.runUntil(Duration.ofSeconds(1), () -> !held.isEmpty());

    heal.run();
    cluster.heldTasks.clear();
    held.forEach(Runnable::run);
    await(remove);

    assertThat(await(members.readAgreed()).value()).isEmpty();
  }

  /** S25. */
  @Test
  void anEntitysSetHoldsAgainstItsLateSetUnderAKeyWithAFieldMore() {
    cluster.start(7);
    String key = keyWithHomes(false, 0, 1, 2);
    cluster.author = new User(1);
    var late = title(1, key, OLD_MEMBERS.apply(7));
    await(late.set("first"));
    await(late.clear());
    Runnable heal = cutOff(0, 1, 2);
    await(late.set("late"));
    cluster.author = new User(2);

    var title = title(3, key, newMembers.apply(7));
    await(title.set("last"));
    heal.run();

    assertThat(await(title.readAgreed()).value()).containsOnly("last");
  }

  /** S25. The third run's fence has the same scope as the second's, but its version differs. */
  @Test
  void aFenceOfTheOtherVersionDoesNotLiftAnEarlierOne() {
    cluster.start(5);
    var members = members(0, newMembers);
    Runnable heal = addLate(7);
    cluster.author = new User(2);
    await(members.remove(newMembers.apply(7)));
    cluster.author = new User(3);
    await(members(2, OLD_MEMBERS).remove(new Version1.Member(7, "")));
    simulation.runFor(Duration.ofSeconds(1));

    heal.run();

    assertThat(await(members.readAgreed()).value()).isEmpty();
  }

  /** S25. Only the third home has the fence before the add, and it is away. */
  @Test
  void homesThatHadTheLateAddFirstDropItToo() {
    cluster.start(5);
    membersKey = keyWithHomes(true, 1, 2, 3);
    simulation.runFor(Duration.ofSeconds(1));
    var cut = simulation.network().isolate(simulation.machine(1), simulation.machine(2));
    cluster.author = new User(1);
    await(members(1, OLD_MEMBERS).add(OLD_MEMBERS.apply(7)).outcome());
    cluster.author = new User(2);
    var members = members(0, newMembers);
    await(members.remove(newMembers.apply(7)));

    var _ = simulation.network().isolate(simulation.machine(3));
    cut.heal();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(await(members.readAgreed()).value()).isEmpty();
  }

  /** The first run adds members on a node that has just been cut off. Returns what heals that. */
  private Runnable addLate(int... numbers) {
    var cut = simulation.network().isolate(simulation.machine(1));
    cluster.author = new User(1);
    Write late =
        members(1, OLD_MEMBERS).addAll(IntStream.of(numbers).mapToObj(OLD_MEMBERS).toList());
    assertThat(await(late.outcome())).isInstanceOf(WriteOutcome.Unknown.class);
    return () -> {
      cut.heal();
      simulation.runFor(Duration.ofSeconds(3));
    };
  }

  /** S36. They come faster than a worker takes them. */
  @Test
  void aSubscriberOfOneEntryOutlastsAChangeOfVeryManyOthers() {
    cluster.start(4);
    String key = keyWithHomes(false, 0);
    var told = new AtomicBoolean();
    var flag = state(0).map(key, Counted.class, Kind.flag()).at(new Counted(0));
    var ended = flag.subscribe(told::set).ended();
    simulation.runFor(Duration.ofSeconds(1));
    var cut = simulation.network().isolate(simulation.machine(0));
    simulation.runFor(Duration.ofSeconds(5));
    var flags = state(1).map(key, Counted.class, Kind.flag());
    for (int first = 0; first < 110_000; first += 2_000) {
      IntStream.range(first, first + 2_000)
          .mapToObj(number -> flags.at(new Counted(number)).enable())
          .toList()
          .forEach(this::await);
    }

    String subscriber = simulation.machine(0).name();
    cluster.heldTasks.put(subscriber, new ArrayList<>());
    cut.heal();
    simulation.runFor(Duration.ofSeconds(10));
    requireNonNull(cluster.heldTasks.remove(subscriber)).forEach(Runnable::run);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(ended).isNotDone();
    assertThat(told).isTrue();
  }

  private static final class Stopping implements Author {
    boolean hasStopped;

    @Override
    public String name() {
      return "user/ada";
    }

    @Override
    public boolean beginWrite() {
      return !hasStopped;
    }

    @Override
    public void endWrite() {}

    @Override
    public long token() {
      return 1;
    }

    @Override
    public void drawToken(Runnable then) {
      then.run();
    }

    @Override
    public boolean holdsName() {
      return true;
    }
  }

  /** Returns what heals the cut, and waits for the repair. */
  private Runnable cutOff(int... side) {
    simulation.runFor(Duration.ofSeconds(1));
    var cut =
        simulation
            .network()
            .isolate(IntStream.of(side).mapToObj(simulation::machine).toArray(Machine[]::new));
    simulation.runFor(Duration.ofSeconds(5));
    return () -> {
      cut.heal();
      simulation.runFor(Duration.ofSeconds(5));
    };
  }

  /** A key of which all these machines are homes, or none. */
  private String keyWithHomes(boolean areHomes, int... machines) {
    return IntStream.range(0, 1_000)
        .mapToObj(number -> "titles/" + number)
        .filter(
            key ->
                IntStream.of(machines)
                    .mapToObj(index -> simulation.machine(index).name())
                    .allMatch(name -> state(0).homes(key).contains(name) == areHomes))
        .findFirst()
        .orElseThrow();
  }

  private SharedRegister<String> title(int machine, String key, Object room) {
    return state(machine).map(key, typeOf(room), Kind.register(String.class)).at(room);
  }

  private SharedSet<Object> members(int machine, IntFunction<?> version) {
    return state(machine).set(membersKey, typeOf(version.apply(0)));
  }

  private State state(int machine) {
    return StateCluster.state(simulation.machine(machine).node());
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
