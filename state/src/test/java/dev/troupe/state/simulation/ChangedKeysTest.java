package dev.troupe.state.simulation;

import static dev.troupe.state.simulation.ChangedRecords.typeOf;
import static dev.troupe.state.simulation.ChangedRecords.upgraded;
import static dev.troupe.state.simulation.ChangedRecords.upgradedAtDefaults;
import static dev.troupe.state.simulation.ChangedRecords.upgradedMembers;
import static dev.troupe.state.simulation.ChangedRecords.upgradedTag;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.Kind;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.service.StateService;
import dev.troupe.state.service.ValuePreview;
import dev.troupe.state.simulation.ChangedRecords.Version1;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A record is used as an element and as a map's key, and a deploy then widens its {@code int} to a
 * {@code long}, which docs/messages.md calls fine. Another loses a field.
 */
class ChangedKeysTest {
  private static final IntFunction<Object> OLD_MEMBERS = new Version1();

  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster =
      new TimedCluster(simulation, StateCluster.SHARDS) {
        @Override
        Codec codecForValues() {
          return new Codec();
        }
      };

  /** S11. */
  @Test
  void anElementThatWasReadCanBeRemoved() throws Exception {
    Object before = new Version1().get();
    Object after = upgraded();
    start();
    await(state().set("admins", typeOf(before)).add(before));
    deploy();
    var admins = state().set("admins", typeOf(after));
    assertThat(await(admins.read())).containsOnly(after);

    await(admins.remove(after));

    assertThat(await(admins.read())).isEmpty();
  }

  /** S11. The map has two entries under equal keys, and a read shows one of them. */
  @Test
  void incrementsFromBeforeAndAfterBothCount() throws Exception {
    Object before = new Version1().get();
    Object after = upgraded();
    start();
    await(state().map("credit", typeOf(before), Kind.counter()).at(before).add(100));
    deploy();
    var credit = state().map("credit", typeOf(after), Kind.counter());

    await(credit.at(after).add(5));

    assertThat(await(credit.read())).containsEntry(after, 105L);
  }

  /** S11. The set is too large to be read through for each call. */
  @Test
  void anElementIsFoundAndRemovedUnreadAfterItHasLostAField() throws Exception {
    IntFunction<?> after = upgradedMembers();
    start();
    var old = state().set("members", typeOf(OLD_MEMBERS.apply(0)));
    await(old.addAll(IntStream.range(0, 1_000).mapToObj(OLD_MEMBERS).toList()));
    deploy();
    var members = state().set("members", typeOf(after.apply(0)));
    await(members.add(after.apply(998)));

    assertThat(await(members.contains(after.apply(999)))).isTrue();
    await(members.remove(after.apply(998)));
    await(members.remove(after.apply(999)));

    assertThat(await(members.contains(after.apply(999)))).isFalse();
    assertThat(await(members.read())).hasSize(998);
    assertThatThrownBy(() -> await(members.page(10))).hasMessageContaining("in pages");
  }

  /** S11. */
  @Test
  void theEntriesUnderAKeyThatHasLostAFieldAreOne() throws Exception {
    Object before = OLD_MEMBERS.apply(7);
    Object after = upgradedMembers().apply(7);
    start();
    await(state().map("credit", typeOf(before), Kind.counter()).at(before).add(100));
    await(state().map("mood", typeOf(before), Kind.register(String.class)).at(before).set("calm"));
    deploy();
    var credit = state().map("credit", typeOf(after), Kind.counter());
    var mood = state().map("mood", typeOf(after), Kind.register(String.class));

    await(credit.at(after).add(5));
    await(mood.at(after).set("loud"));

    assertThat(await(credit.read())).containsEntry(after, 105L);
    assertThat(await(credit.at(after).read())).isEqualTo(105);
    assertThat(await(credit.at(after).readAgreed()).value()).isEqualTo(105);
    assertThat(await(mood.read())).containsEntry(after, Set.of("loud"));
    await(credit.at(after).reset());
    assertThat(await(credit.read())).isEmpty();
  }

  /** S11. */
  @Test
  void aSubscriberIsToldOfTheWholeEntryUnderAKeyThatHasLostAField() throws Exception {
    Object before = OLD_MEMBERS.apply(7);
    Object after = upgradedMembers().apply(7);
    start();
    await(state().map("credit", typeOf(before), Kind.counter()).at(before).add(100));
    deploy();
    var credit = state().map("credit", typeOf(after), Kind.counter());
    var told = new HashMap<Object, Long>();
    var toldOfEntry = new AtomicLong();
    credit.subscribe(change -> told.putAll(change.updated()));
    var ofEntry = credit.at(after).subscribe(toldOfEntry::set);
    simulation.runFor(Duration.ofSeconds(1));

    await(credit.at(after).add(5));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(told).containsEntry(after, 105L);
    assertThat(toldOfEntry).hasValue(0);
    assertThatThrownBy(() -> await(ofEntry.ended())).hasMessageContaining("has other fields");
  }

  /** S11. The subscription follows one spelling, and the other comes after it has begun. */
  @Test
  void aSubscriberOfOneEntryIsToldOfWhatAnotherVersionWritesThereLater() throws Exception {
    Object before = OLD_MEMBERS.apply(7);
    Object after = upgradedMembers().apply(7);
    start();
    var told = new AtomicLong();
    var entry = state().map("credit", typeOf(after), Kind.counter()).at(after);
    var ended = entry.subscribe(told::set).ended();
    await(entry.add(5));
    simulation.runFor(Duration.ofSeconds(1));
    State ofOldVersion = StateCluster.state(simulation.machine(1).node());

    await(ofOldVersion.map("credit", typeOf(before), Kind.counter()).at(before).add(100));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(told.get() == 105 || ended.isCompletedExceptionally()).isTrue();
  }

  /** S11. What an earlier pass over a large set has found is out of date. */
  @Test
  void whatAnotherVersionHasJustAddedToALargeSetCanBeRemoved() throws Exception {
    IntFunction<?> after = upgradedMembers();
    start();
    var members = state().set("members", typeOf(after.apply(0)));
    await(members.addAll(IntStream.range(1, 5_000).mapToObj(after).toList()));
    await(members.remove(after.apply(1)));
    State ofOldVersion = StateCluster.state(simulation.machine(1).node());
    await(ofOldVersion.set("members", typeOf(OLD_MEMBERS.apply(0))).add(OLD_MEMBERS.apply(0)));

    await(members.remove(after.apply(0)));

    assertThat(await(members.read()).contains(after.apply(0))).isFalse();
  }

  /** S11. They ask while the set is being read, and so share the next pass. */
  @Test
  void removesThatAreMadeAtOnceFindWhatWasAddedJustBefore() throws Exception {
    IntFunction<?> after = upgradedMembers();
    start();
    var members = state().set("members", typeOf(after.apply(0)));
    var old = otherState().set("members", typeOf(OLD_MEMBERS.apply(0)));
    await(members.addAll(IntStream.range(1_000, 21_000).mapToObj(after).toList()));
    var removes = new ArrayList<CompletableFuture<?>>();

    for (int number = 0; number < 20; number++) {
      await(old.add(OLD_MEMBERS.apply(number)));
      removes.add(members.remove(after.apply(number)));
    }
    removes.forEach(this::await);

    assertThat(await(members.read()).size()).isEqualTo(20_000);
  }

  /** S11. */
  @Test
  void onlyTheEntryWithAnotherSpellingIsRefusedAndOnlyWhileItHasOne() throws Exception {
    IntFunction<?> after = upgradedMembers();
    start();
    var credit = state().map("credit", typeOf(after.apply(0)), Kind.counter());
    var old = otherState().map("credit", typeOf(OLD_MEMBERS.apply(0)), Kind.counter());
    var told = new AtomicLong();
    var bystander = credit.at(after.apply(8)).subscribe(_ -> {});
    await(old.at(OLD_MEMBERS.apply(7)).add(100));
    simulation.runFor(Duration.ofSeconds(1));
    var refused = credit.at(after.apply(7)).subscribe(told::set).ended();
    assertThatThrownBy(() -> await(refused)).hasMessageContaining("has other fields");

    await(credit.remove(after.apply(7)));
    await(credit.at(after.apply(7)).add(105));
    simulation.runFor(Duration.ofSeconds(1));
    var again = credit.at(after.apply(7)).subscribe(told::set);

    simulation.runUntil(Duration.ofSeconds(1), () -> told.get() == 105);
    assertThat(bystander.ended()).isNotDone();
    bystander.close();
    again.close();
    simulation.runUntil(Duration.ofMinutes(2), () -> state().metrics().subscribedValues() == 0);
  }

  /** S21. The cut comes as soon as the remove is on three disks. */
  @Test
  void aRemoveThatIsOnThreeDisksIsNeverRefused() {
    simulation.start(cluster, 5);
    awaitRest();
    String key =
        IntStream.range(0, 100)
            .mapToObj(number -> "members/" + number)
            .filter(each -> !state().homes(each).contains(simulation.machine(0).name()))
            .findFirst()
            .orElseThrow();
    Object member = OLD_MEMBERS.apply(0);
    var members = state().set(key, typeOf(member));
    await(members.addAll(IntStream.range(0, 20_000).mapToObj(OLD_MEMBERS).toList()));
    awaitRest();
    simulation.network().delay(simulation.machine(0), Duration.ofMillis(30));
    long acknowledged = state().metrics().writesAcknowledged();

    Write remove = members.remove(member).retrying(Duration.ofSeconds(8));
    simulation.runUntil(
        Duration.ofSeconds(5), () -> state().metrics().writesAcknowledged() > acknowledged);
    var _ = simulation.network().isolate(simulation.machine(0));

    assertThat(await(remove.outcome())).isNotInstanceOf(WriteOutcome.Refused.class);
  }

  /** S21. The cut comes while the homes sync the remove, so that its retries find no node. */
  @Test
  void aRemoveThatHasTakenEffectIsNeverRefused() {
    simulation.start(cluster, 5);
    awaitRest();
    String key =
        IntStream.range(0, 100)
            .mapToObj(number -> "members/" + number)
            .filter(each -> !state().homes(each).contains(simulation.machine(0).name()))
            .findFirst()
            .orElseThrow();
    Object member = OLD_MEMBERS.apply(0);
    var members = state().set(key, typeOf(member));
    await(members.addAll(IntStream.range(0, 20_000).mapToObj(OLD_MEMBERS).toList()));
    awaitRest();
    var slowSync = new TimedCluster.Costs(Duration.ZERO, Duration.ofSeconds(1), Duration.ZERO);
    simulation.machines().forEach(machine -> cluster.costs.put(machine.name(), slowSync));

    Write remove = members.remove(member).retrying(Duration.ofSeconds(8));
    simulation.runFor(Duration.ofMillis(500));
    cluster.costs.clear();
    var cut = simulation.network().isolate(simulation.machine(0));

    assertThat(await(remove.outcome())).isInstanceOf(WriteOutcome.Unknown.class);
    assertThat(await(otherState().set(key, typeOf(member)).contains(member))).isFalse();
    cut.heal();
    awaitRest();
    await(remove.retry());
  }

  /** S23. Each version takes the other's bytes for another spelling of its own key. */
  @Test
  void setsThatTwoVersionsMakeAtOnceDoNotRemoveEachOther() {
    Object before = ChangedRecords.Maker.OLD.make("Hall", "lobby");
    Object after = ChangedRecords.Maker.NEW.make("Hall", "lobby", "");

    assertThat(setAtOnce(before, after)).containsOnly(new WriteOutcome.Acknowledged());
  }

  /** S726. In the first round there is nothing to remove. */
  @Test
  void norIfTheOldOneIsRefusedAtTimesForAFieldThatItDoesNotKnow() throws Exception {
    var outcomes = setAtOnce(Version1.AT_DEFAULTS.get(1), upgradedAtDefaults().get(1));

    assertThat(outcomes).allMatch(ChangedRecords::isDoneOrAmbiguous);
    assertThat(outcomes.stream().skip(1)).contains(new WriteOutcome.Acknowledged());
  }

  /** Returns the old version's outcome in each round. */
  private List<WriteOutcome> setAtOnce(Object before, Object after) {
    var outcomes = new ArrayList<WriteOutcome>();
    start();
    var old = otherState().map("titles", typeOf(before), Kind.register(String.class)).at(before);
    var title = state().map("titles", typeOf(after), Kind.register(String.class)).at(after);

    for (int round = 0; round < 5; round++) {
      var ofOld = old.set("old " + round);
      await(title.set("new " + round));
      outcomes.add(await(ofOld.outcome()));
      simulation.runFor(Duration.ofSeconds(1));

      assertThat(await(title.read())).isNotEmpty().isSubsetOf("old " + round, "new " + round);
    }
    return outcomes;
  }

  /** S24. The value is a {@code Mentor}, whose nick only the first version knows. */
  @Test
  void aSetKeepsTheUnknownFieldsOfAValueUnderAnotherSpelling() {
    IntFunction<?> before = number -> ChangedRecords.Maker.OLD.make("Mentor", number, "ada");
    IntFunction<?> after = number -> ChangedRecords.Maker.NEW.make("Mentor", number);
    start();
    var oldType = typeOf(before.apply(0));
    var old = otherState().map("mentors", oldType, Kind.register(oldType));
    var type = typeOf(after.apply(0));
    await(old.at(before.apply(7)).set(before.apply(1)));
    simulation.runFor(Duration.ofSeconds(1));

    await(state().map("mentors", type, Kind.register(type)).at(after.apply(7)).set(after.apply(2)));

    assertThat(await(old.read()).values()).containsExactly(Set.of(before.apply(2)));
  }

  /** S25. */
  @Test
  void anEntitysRemoveHoldsAgainstItsLateAddOfARecordThatLackedAField() throws Exception {
    addLateAndRemove(Version1.AT_DEFAULTS.get(1), upgradedAtDefaults().get(1));
  }

  /** S25. The remover cannot guess the nick. */
  @Test
  void andOfOneThatHadAFieldMore() throws Exception {
    addLateAndRemove(OLD_MEMBERS.apply(7), upgradedMembers().apply(7));
  }

  /** S25. */
  @Test
  void andOfOneThatOnlyAConstructorMakesEqual() throws Exception {
    addLateAndRemove(Version1.TAG, upgradedTag());
  }

  private void addLateAndRemove(Object added, Object removed) {
    simulation.start(cluster, 5);
    awaitRest();
    var rooms = state().set("rooms", typeOf(removed));
    var cut = simulation.network().isolate(simulation.machine(1));
    cluster.author = new HiddenWritesTest.User(1);
    Write late = otherState().set("rooms", typeOf(added)).add(added);
    assertThat(await(late.outcome())).isInstanceOf(WriteOutcome.Unknown.class);
    cluster.author = new HiddenWritesTest.User(2);

    await(rooms.remove(removed));
    cut.heal();
    awaitRest();

    assertThat(await(rooms.read())).isEmpty();
  }

  @Test
  void anEntryUnderARecordCanBeSubscribedTo() {
    Object key = OLD_MEMBERS.apply(7);
    start();
    var told = new AtomicLong();
    var entry = state().map("credit", typeOf(key), Kind.counter()).at(key);
    entry.subscribe(told::set);

    await(entry.add(5));

    simulation.runUntil(Duration.ofSeconds(1), () -> told.get() == 5);
  }

  /** C8. The two seats have the same bytes. */
  @Test
  void anElementThatHeldZeroIsNotTakenForOneWithAnEmptyText() throws Exception {
    Object before = Version1.AT_DEFAULTS.getFirst();
    Object after = upgradedAtDefaults().getFirst();
    start();
    var old = otherState().set("seats", typeOf(before));
    var seats = state().set("seats", typeOf(after));
    var subscribedEarlier = seats.subscribe(_ -> {}).ended();
    simulation.runFor(Duration.ofSeconds(1));

    await(old.add(before));

    assertUnreadable(seats.read());
    assertUnreadable(seats.readAgreed());
    assertUnreadable(seats.page(10));
    assertUnreadable(seats.contains(after));
    assertUnreadable(subscribedEarlier);
    assertUnreadable(seats.subscribe(_ -> {}).ended());
    assertThatThrownBy(() -> await(seats.remove(after))).hasMessageContaining("another type");
    assertThat(await(old.read())).containsOnly(before);
    await(seats.clear());
    assertThat(await(seats.read())).isEmpty();
  }

  /** C8. */
  @Test
  void norIsAKey() throws Exception {
    Object before = Version1.AT_DEFAULTS.getFirst();
    Object after = upgradedAtDefaults().getFirst();
    start();
    var oldGuest = otherState().map("guests", typeOf(before), Kind.register(String.class));
    await(oldGuest.at(before).set("ada"));
    await(otherState().map("credit", typeOf(before), Kind.counter()).at(before).add(100));
    await(otherState().map("taken", typeOf(before), Kind.flag()).at(before).enable());
    var guest = state().map("guests", typeOf(after), Kind.register(String.class)).at(after);
    var credit = state().map("credit", typeOf(after), Kind.counter());

    assertUnreadable(guest.read());
    assertUnreadable(credit.read());
    assertUnreadable(credit.keys(10));
    assertUnreadable(credit.at(after).read());
    assertUnreadable(state().map("taken", typeOf(after), Kind.flag()).at(after).read());
    assertThatThrownBy(() -> await(guest.set("bob"))).hasMessageContaining("another type");
    assertThat(await(oldGuest.read())).containsEntry(before, Set.of("ada"));
  }

  /** The rows of the two versions differ in what they say was left out, and in nothing else. */
  @Test
  void aKeyThatHasGainedAFieldIsTheSameKey() throws Exception {
    Object before = Version1.AT_DEFAULTS.getLast();
    Object after = upgradedAtDefaults().getLast();
    start();
    var oldGuests = otherState().map("guests", typeOf(before), Kind.register(String.class));
    var oldCredit = otherState().map("credit", typeOf(before), Kind.counter());
    var guests = state().map("guests", typeOf(after), Kind.register(String.class));
    var credit = state().map("credit", typeOf(after), Kind.counter());
    var told = new AtomicLong();
    credit.at(after).subscribe(told::set);

    await(oldGuests.at(before).set("ada"));
    await(guests.at(after).set("bob"));
    await(oldCredit.at(before).add(100));
    await(credit.at(after).add(5));

    assertThat(await(oldGuests.read())).containsEntry(before, Set.of("bob"));
    assertThat(await(credit.keys(10)).items()).containsExactly(after);
    simulation.runUntil(Duration.ofSeconds(1), () -> told.get() == 105);
    await(oldGuests.at(before).set("eve"));
    await(oldCredit.at(before).reset());
    await(credit.at(after).add(1));
    assertThat(await(guests.read())).containsEntry(after, Set.of("eve"));
    assertThat(await(oldCredit.read())).containsEntry(before, 1L);
  }

  @Test
  void writesOfAnElementWithAFieldAtItsDefaultKeepTheirOrder() {
    Object seat = Version1.AT_DEFAULTS.getFirst();
    start();
    var seats = state().set("seats", typeOf(seat));

    var _ = seats.add(seat);
    var _ = seats.add(seat);
    await(seats.remove(seat));
    assertThat(await(seats.read())).isEmpty();

    var removed = seats.remove(seat);
    await(seats.add(seat));
    await(removed);
    assertThat(await(seats.read())).containsOnly(seat);
  }

  @Test
  void anOperatorSeesTheKeyAndNotWhatItHasLeftOut() {
    Object seat = Version1.AT_DEFAULTS.getFirst();
    start();
    await(state().map("credit", typeOf(seat), Kind.counter()).at(seat).add(5));
    await(state().map("guests", typeOf(seat), Kind.set(String.class)).at(seat).add("ada"));
    var service = simulation.machine(0).node().part(StateService.class);

    assertThat(await(service.preview("credit", 10)).entries())
        .containsExactly(
            new ValuePreview.Entry("map<Seat,counter>", List.of("Seat[row=0]"), List.of("5")));
    assertThat(await(service.preview("guests", 10)).entries())
        .extracting(ValuePreview.Entry::path)
        .containsExactly(List.of("Seat[row=0]", "ada"));
  }

  private void assertUnreadable(CompletableFuture<?> result) {
    assertThatThrownBy(() -> await(result))
        .hasCauseInstanceOf(DecodeException.class)
        .hasMessageContaining("Seat.row");
  }

  private State otherState() {
    return StateCluster.state(simulation.machine(1).node());
  }

  private void start() {
    simulation.start(cluster, 3);
    awaitRest();
  }

  private void deploy() {
    for (Machine machine : simulation.machines()) {
      machine.kill();
      machine.start();
      awaitRest();
    }
  }

  private void awaitRest() {
    simulation.runFor(Duration.ofSeconds(2));
    simulation.runUntilPasses(Duration.ofSeconds(60), cluster::checkProgress);
  }

  private State state() {
    return StateCluster.state(simulation.machine(0).node());
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
