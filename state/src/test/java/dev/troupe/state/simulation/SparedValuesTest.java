package dev.troupe.state.simulation;

import static dev.troupe.state.simulation.ChangedRecords.Maker.NEW;
import static dev.troupe.state.simulation.ChangedRecords.Maker.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.simulation.ChangedRecords.Maker;
import dev.troupe.state.simulation.HiddenWritesTest.User;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * S22. An entity's run of the new version has made alice the owner in place of bob, beyond a cut
 * from the homes. Its next run is on their side. Machines with an even number have the new version.
 */
class SparedValuesTest {
  private static final List<Integer> WITHOUT_HOMES = List.of(0, 1, 2);

  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster =
      new TimedCluster(simulation, 64) {
        @Override
        Codec codecForValues() {
          return new Codec();
        }
      };
  private String key = "profile";
  private String type = "Profile";
  private Runnable heal = () -> {};

  @BeforeEach
  void start() {
    cluster.start(7);
    var state = StateCluster.state(simulation.machine(0).node());
    var side = WITHOUT_HOMES.stream().map(index -> simulation.machine(index).name()).toList();
    for (int next = 0; state.homes(key).stream().anyMatch(side::contains); next++) {
      key = "profile/" + next;
    }
    cluster.author = new User(1);
    await(on(0).set(owned("first", "bob")));
  }

  @Test
  void theLastValueStandsAloneWithTheNewestOwner() {
    setBeyondACut(owned("second", "alice"));
    var told = new AtomicReference<Set<Object>>();
    on(4).subscribe(told::set);
    await(on(3).set(titled("third")));
    await(on(3).set(titled("fourth")));
    cluster.author = new User(3);
    await(on(5).set(titled("fifth")));

    heal.run();

    assertHolds(owned("fifth", "alice"));
    assertThat(told.get()).containsOnly(owned("fifth", "alice"));
    assertThat(await(on(3).read())).containsOnly(titled("fifth"));
  }

  @Test
  void itStaysSoWhenTheFencesHaveGoneAndTheOldVersionSetsAgain() {
    setBeyondACut(owned("second", "alice"));
    await(on(3).set(titled("third")));
    heal.run();
    simulation.runUntil(Duration.ofSeconds(60), () -> !hasFences());
    assertHolds(owned("third", "alice"));

    await(on(3).set(titled("fourth")));
    assertHolds(owned("fourth", "alice"));
    cluster.author = null;
    await(on(5).set(titled("fifth")));
    assertHolds(owned("fifth", "alice"));
  }

  @Test
  void anOwnerThatWasEmptiedStaysEmpty() {
    setBeyondACut(owned("second", ""));
    await(on(3).set(titled("third")));

    heal.run();

    assertHolds(owned("third", ""));
  }

  @Test
  void aNewConstantInASetIsKept() {
    setBeyondACut(NEW.make("Profile", "second", Set.of(NEW.role("ADMIN")), "bob"));
    assertRefused(on(3).set(OLD.make("Profile", "third", Set.of(OLD.role("HOST")))));

    heal.run();

    assertHolds(NEW.make("Profile", "second", Set.of(NEW.role("ADMIN")), "bob"));
  }

  @Test
  void soIsOneInAFieldOfAnyType() {
    for (Machine each : simulation.machines()) {
      Maker version = each.index() % 2 == 0 ? NEW : OLD;
      var _ = StateCluster.state(each.node()).register("role", version.type("Role"));
    }
    await(on(0).clear());
    type = "Badge";
    await(on(0).set(NEW.make(type, Set.of())));
    setBeyondACut(NEW.make(type, Set.of(NEW.role("ADMIN"))));
    assertRefused(on(3).set(OLD.make(type, Set.of(OLD.role("HOST")))));

    heal.run();

    assertHolds(NEW.make(type, Set.of(NEW.role("ADMIN"))));
  }

  @Test
  void aLaterOwnerOfTheNewVersionStands() {
    setBeyondACut(owned("second", "alice"));
    await(on(4).set(owned("third", "carol")));
    cluster.author = new User(3);
    await(on(3).set(titled("fourth")));

    heal.run();

    assertHolds(owned("fourth", "carol"));
  }

  @Test
  void anOverwriteErasesTheOwnerForGood() {
    setBeyondACut(owned("second", "alice"));
    await(on(3).overwrite(titled("third")));
    await(on(3).set(titled("fourth")));

    heal.run();

    assertHolds(owned("fourth", ""));
  }

  @Test
  void theEarlierValueDoesNotOutliveAnotherWritersClear() {
    setBeyondACut(owned("second", "alice"));
    await(on(3).set(titled("third")));
    cluster.author = null;
    await(on(5).clear());

    heal.run();

    assertHolds();
  }

  @Test
  void ownersOfTwoWritersAreConcurrentValues() {
    setBeyondACut(owned("second", "alice"));
    cluster.author = null;
    await(on(4).set(owned("other", "zoe")));
    cluster.author = new User(2);
    await(on(3).set(titled("third")));

    heal.run();

    assertHolds(owned("third", "alice"), owned("third", "zoe"));
  }

  @Test
  void withOneVersionNothingIsSpared() {
    setBeyondACut(owned("second", "alice"));
    await(on(4).set(owned("third", "bob")));

    heal.run();

    assertHolds(owned("third", "bob"));
  }

  /** S43. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void valuesUnderKeysThatOnlyTheReaderTakesForOneBothStand(int secondRun) {
    await(desks(0).at(NEW.make("Desk", 7, "left")).set(owned("left", "alice")));
    cluster.author = new User(secondRun);
    await(desks(0).at(NEW.make("Desk", 7, "right")).set(owned("right", "bob")));

    var desk = desks(1).at(OLD.make("Desk", 7));
    assertThat(await(desk.readAgreed()).value()).containsOnly(titled("left"), titled("right"));
    assertThat(await(desks(1).read()).values())
        .containsOnly(Set.of(titled("left"), titled("right")));
    assertThat(await(desk.set(titled("both")).outcome())).isInstanceOf(WriteOutcome.Refused.class);
  }

  /** S726. */
  @Test
  void aKeyThatStandsForTwoEntriesIsNeitherSetNorRemoved() {
    var both =
        Map.of(
            NEW.make("Desk", 7, "left"),
            Set.of(owned("left", "")),
            NEW.make("Desk", 7, "right"),
            Set.of(owned("right", "")));
    for (String side : List.of("left", "right")) {
      await(desks(0).at(NEW.make("Desk", 7, side)).set(owned(side, "")));
    }
    cluster.author = null;

    assertRefused(desks(1).at(OLD.make("Desk", 7)).set(titled("both")));
    assertRefused(desks(1).remove(OLD.make("Desk", 7)));
    assertThat(await(desks(0).readAgreed()).value()).isEqualTo(both);

    await(desks(0).remove(NEW.make("Desk", 7, "left")));
    await(desks(1).remove(OLD.make("Desk", 7)));
    assertThat(await(desks(0).readAgreed()).value()).isEmpty();
  }

  /** S44. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEarlierValueDoesNotComeBackBesideAnotherWriters(boolean clearsFirst) {
    setBeyondACut(owned("second", "bob"));
    await(on(3).set(titled("third")));
    cluster.author = null;
    if (clearsFirst) {
      await(on(5).clear());
    }
    await(on(5).set(titled("other")));

    heal.run();

    assertHolds(owned("other", clearsFirst ? "" : "bob"));
  }

  /** S45. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewConstantThatWasTakenOutOfASetStaysOut(boolean anotherWriterPutItIn) {
    cluster.author = anotherWriterPutItIn ? null : new User(1);
    Object first = NEW.make("Profile", "first", Set.of(NEW.role("ADMIN")), "");
    await(on(anotherWriterPutItIn ? 4 : 0).set(first));
    cluster.author = new User(1);
    setBeyondACut(owned("second", ""));
    Write third = on(3).set(titled("third"));
    await(third.outcome());

    heal.run();

    if (anotherWriterPutItIn) {
      assertRefused(third);
      assertHolds(owned("second", ""), first);
    } else {
      assertHolds(owned("third", ""));
    }
  }

  /** S45. */
  @Test
  void aNewConstantThatWasReplacedStaysOutAndWhatIsUnderOneStands() {
    Object admin = NEW.role("ADMIN");
    await(on(0).clear());
    type = "Limits";
    await(on(0).set(NEW.make(type, "first", admin, Map.of(admin, 1))));
    setBeyondACut(NEW.make(type, "second", NEW.role("HOST"), Map.of(admin, 2)));
    assertRefused(on(3).set(OLD.make(type, "third", null, Map.of())));

    heal.run();

    assertHolds(NEW.make(type, "second", NEW.role("HOST"), Map.of(admin, 2)));
  }

  @Test
  void theNewestOwnerOutlastsAnotherWritersSet() {
    setBeyondACut(owned("second", "alice"));
    await(on(3).set(titled("third")));
    cluster.author = null;
    await(on(5).set(titled("other")));

    heal.run();

    assertThat(await(on(0).readAgreed()).value()).contains(owned("other", "alice"));
  }

  /** The heir's node knows only its own row, and no home is there to show it the late one. */
  @Test
  void theLateValueGoesWithItsHeirEvenLongAfterTheHeal() {
    setBeyondACut(owned("second", "alice"));
    await(on(3).set(titled("third")));
    var homes = StateCluster.state(simulation.machine(0).node()).homes(key);
    Machine writer =
        Stream.of(3, 5)
            .map(simulation::machine)
            .filter(it -> !homes.contains(it.name()))
            .findFirst()
            .orElseThrow();
    cluster.author = null;
    await(on(writer.index()).set(titled("other")));
    heal.run();
    simulation.runFor(Duration.ofSeconds(60));

    var cut = simulation.network().isolate(simulation.machine(0), simulation.machine(1), writer);
    simulation.runFor(Duration.ofSeconds(5));
    await(on(writer.index()).overwrite(titled("last")));
    cut.heal();
    simulation.runFor(Duration.ofSeconds(5));

    assertHolds(owned("last", ""));
    simulation.runUntil(Duration.ofSeconds(60), () -> !hasFences());
  }

  @Test
  void anOwnerThatAnEarlierRunHasClearedStaysAway() {
    int next = clearBeyondACut();
    await(on(next).set(titled("third")));

    heal.run();

    assertHolds(owned("third", ""));
  }

  @Test
  void aHomeThatIsMerelyDownHoldsUpNoSet() {
    var homes = StateCluster.state(simulation.machine(0).node()).homes(key);
    Machine home = simulation.machine(homes.getFirst());
    home.kill();
    simulation.runFor(Duration.ofSeconds(5));
    cluster.author = new User(2);

    await(on(1).set(titled("second")));

    assertThat(await(on(0).read())).containsOnly(owned("second", "bob"));
  }

  /** S47. Unlike an emptied field, a constant that was taken out leaves nothing in the value. */
  @Test
  void anotherWritersRevocationOfANewConstantIsNotHidden() {
    Object admin = NEW.role("ADMIN");
    await(on(0).clear());
    type = "Limits";
    await(on(0).set(NEW.make(type, "first", admin, Map.of())));
    setBeyondACut(NEW.make(type, "second", admin, Map.of()));
    cluster.author = null;
    await(on(4).set(NEW.make(type, "revoked", null, Map.of())));
    cluster.author = new User(2);
    assertRefused(on(3).set(OLD.make(type, "third", null, Map.of())));

    heal.run();

    assertHolds(
        NEW.make(type, "revoked", null, Map.of()), NEW.make(type, "second", admin, Map.of()));
  }

  @Test
  void anOwnerDoesNotJoinWhatWasSetAfterAnotherWritersClear() {
    setBeyondACut(owned("second", "bob"));
    cluster.author = null;
    await(on(4).clear());
    cluster.author = new User(2);
    await(on(3).set(titled("fresh")));

    heal.run();

    assertThat(await(on(0).readAgreed()).value()).contains(owned("fresh", ""));
  }

  /** The clear has not seen the late value, which may have been set after it. */
  @Test
  void itStaysInAConcurrentValueAndTheClearLeavesNothingBehind() {
    setBeyondACut(owned("second", "alice"));
    cluster.author = null;
    await(on(4).clear());
    cluster.author = new User(2);
    await(on(3).set(titled("fresh")));
    await(on(3).set(titled("fresher")));

    heal.run();
    simulation.runUntil(Duration.ofSeconds(60), () -> !hasFences());

    assertHolds(owned("fresher", ""), owned("fresher", "alice"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnerStaysAwayIfTheClearHasSeenWhatReplacedItsValue(boolean byAnHeir) {
    setBeyondACut(owned("second", "alice"));
    await(on(3).set(titled("third")));
    cluster.author = null;
    if (byAnHeir) {
      await(on(5).set(titled("other")));
    }
    await(on(4).clear());
    cluster.author = new User(3);
    await(on(3).set(titled("fresh")));

    heal.run();

    assertHolds(owned("fresh", ""));
  }

  /** A field that was removed for good makes no second value, which would refuse the next set. */
  @Test
  void withOneVersionAClearLeavesOneValue() {
    cluster.author = new User(2);
    await(on(1).set(titled("carried")));
    cutOffFromTheHomes();
    assertThat(await(on(1).set(titled("second")).outcome()))
        .isInstanceOf(WriteOutcome.Refused.class);
    cluster.author = null;
    await(on(5).clear());
    cluster.author = new User(3);
    await(on(3).set(titled("fresh")));

    heal.run();

    assertHolds(owned("fresh", ""));
  }

  @Test
  void anOwnerDoesNotJoinWhatWasSetAfterAnotherWritersOverwriteAndClear() {
    setBeyondACut(owned("second", "bob"));
    cluster.author = null;
    await(on(4).overwrite(owned("other", "zoe")));
    await(on(4).clear());
    cluster.author = new User(2);
    await(on(3).set(titled("fresh")));

    heal.run();

    assertThat(await(on(0).readAgreed()).value()).contains(owned("fresh", ""));
  }

  @Test
  void anOwnerThatWasSetAfterTheEntitysOwnClearStandsAlone() {
    await(on(0).clear());
    setBeyondACut(owned("second", "alice"));
    await(on(3).set(titled("third")));

    heal.run();

    assertHolds(owned("third", "alice"));
  }

  @Test
  void anOwnerUnderAnotherVersionsKeyIsKept() {
    await(on(0).clear());
    Object desk = NEW.make("Desk", 7, "left");
    await(desks(0, key).at(desk).set(owned("first", "bob")));
    await(desks(0, key).clear());
    cutOffFromTheHomes();
    await(desks(0, key).at(desk).set(owned("second", "alice")));
    cluster.author = new User(2);
    await(desks(3, key).at(OLD.make("Desk", 7)).set(titled("third")));

    heal.run();

    assertThat(await(desks(0, key).readAgreed()).value())
        .isEqualTo(Map.of(desk, Set.of(owned("third", "alice"))));
  }

  /** What follows is written by the entity's second run. */
  private void setBeyondACut(Object profile) {
    cutOffFromTheHomes();
    await(on(0).set(profile));
    cluster.author = new User(2);
  }

  private void cutOffFromTheHomes() {
    simulation.runFor(Duration.ofSeconds(5));
    Machine[] side = WITHOUT_HOMES.stream().map(simulation::machine).toArray(Machine[]::new);
    var cut = simulation.network().isolate(side);
    simulation.runFor(Duration.ofSeconds(5));
    heal =
        () -> {
          cut.heal();
          simulation.runFor(Duration.ofSeconds(5));
        };
  }

  /** A clear needs a home, so the cut leaves it one. Returns an old machine on the other side. */
  private int clearBeyondACut() {
    simulation.runFor(Duration.ofSeconds(5));
    var homes = StateCluster.state(simulation.machine(0).node()).homes(key);
    Machine home = simulation.machine(homes.getFirst());
    var cut =
        simulation
            .network()
            .isolate(simulation.machine(0), simulation.machine(1), simulation.machine(2), home);
    simulation.runFor(Duration.ofSeconds(5));
    heal =
        () -> {
          cut.heal();
          simulation.runFor(Duration.ofSeconds(5));
        };
    await(on(0).clear());
    cluster.author = new User(2);
    return home.index() == 3 ? 5 : 3;
  }

  private void assertRefused(Write write) {
    assertThat(await(write.outcome()))
        .isInstanceOfSatisfying(
            WriteOutcome.Refused.class,
            refused -> assertThat(refused.why()).isEqualTo(WriteOutcome.Why.UNKNOWN_PARTS));
  }

  private void assertHolds(Object... profiles) {
    assertThat(await(on(0).readAgreed()).value()).containsExactlyInAnyOrder(profiles);
  }

  private boolean hasFences() {
    return simulation.machines().stream()
        .anyMatch(machine -> SimulatedStorage.of(machine).hasRowsUnder(Fence.KEYS));
  }

  private static Object owned(String title, String owner) {
    return NEW.make("Profile", title, Set.of(), owner);
  }

  private static Object titled(String title) {
    return OLD.make("Profile", title, Set.of());
  }

  private SharedRegister<Object> on(int machine) {
    return StateCluster.state(simulation.machine(machine).node())
        .register(key, (machine % 2 == 0 ? NEW : OLD).type(type));
  }

  private SharedMap<Object, SharedRegister<Object>, Set<Object>> desks(int machine) {
    return desks(machine, "desks");
  }

  private SharedMap<Object, SharedRegister<Object>, Set<Object>> desks(int machine, String at) {
    Maker version = machine % 2 == 0 ? NEW : OLD;
    return StateCluster.state(simulation.machine(machine).node())
        .map(at, version.type("Desk"), Kind.register(version.type("Profile")));
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
