package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.TypeName;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedCounter;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.simulation.HiddenWritesTest.User;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** C741 and C731. A key from before a field has the bytes of one that leaves the field out. */
class SharedPlacesTest {
  @TypeName("test.Member")
  record Old(String name) {}

  @TypeName("test.Member")
  record New(String name, @Nullable Collection<String> tags) {}

  @TypeName("test.Member")
  record Ranked(String name, int rank) {}

  private static final String SEVEN_NODES = "seven-nodes";
  private static final Old ADA = new Old("ada");
  private static final New EMPTY = new New("ada", List.of());
  private static final New NULL = new New("ada", null);

  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster =
      new TimedCluster(simulation, 64) {
        @Override
        Codec codecForValues() {
          return new Codec();
        }
      };

  @BeforeEach
  void start(TestInfo test) {
    cluster.start(test.getTags().contains(SEVEN_NODES) ? 7 : 5);
  }

  @Test
  void everyReadTellsThemApart() {
    await(set(Old.class).add(ADA));
    SharedSet<New> set = set(New.class);

    assertThat(await(set.readAgreed()).value()).containsOnly(EMPTY);
    assertThat(await(set.read())).containsOnly(EMPTY);
    assertThat(await(set.contains(EMPTY))).isTrue();
    assertThat(await(set.contains(NULL))).isFalse();

    await(set.add(NULL));

    assertThat(await(set.readAgreed()).value()).containsOnly(EMPTY, NULL);
    assertThat(await(set.contains(EMPTY))).isTrue();
    assertThat(await(set.contains(NULL))).isTrue();
    assertThat(await(set.page(5)).items()).containsExactlyInAnyOrder(EMPTY, NULL);
    assertThatThrownBy(() -> await(set.page(await(set.page(1)).items().getLast(), 1)))
        .hasMessageContaining("cannot be read in pages");
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aRemovalTakesOnlyItsOwnAndASubscriberIsToldSo(boolean byAnEntity, boolean ofTheOld) {
    cluster.author = byAnEntity ? new User(1) : null;
    await(set(Old.class).add(ADA));
    cluster.author = byAnEntity ? new User(2) : null;
    SharedSet<New> set = set(New.class);
    settle();
    var told = new ArrayList<SharedSet.Change<New>>();
    set.subscribe(told::add);
    settle();
    await(set.add(NULL));
    settle();

    await(set.remove(ofTheOld ? EMPTY : NULL));
    settle();

    assertThat(await(set.readAgreed()).value()).containsOnly(ofTheOld ? NULL : EMPTY);
    assertThat(told)
        .containsExactly(
            new SharedSet.Change<>(true, Set.of(EMPTY), Set.of()),
            new SharedSet.Change<>(false, Set.of(NULL), Set.of()),
            new SharedSet.Change<>(false, Set.of(), Set.of(ofTheOld ? EMPTY : NULL)));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void anEntitysLateAddGoesOnlyWithItsOwnRemoval(boolean ofTheOld) {
    var cut = simulation.network().isolate(simulation.machine(1));
    cluster.author = new User(1);
    assertThat(await(set(Old.class).add(ADA).outcome())).isInstanceOf(WriteOutcome.Unknown.class);
    cluster.author = new User(2);
    await(set(New.class).add(NULL));
    await(set(New.class).remove(ofTheOld ? EMPTY : NULL));

    cut.heal();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(await(set(New.class).readAgreed()).value()).containsOnly(ofTheOld ? NULL : EMPTY);
  }

  @Test
  void aSetReplacesOnlyItsOwnEntry() {
    await(cities(Old.class).at(ADA).set("London"));
    var cities = cities(New.class);

    await(cities.at(NULL).set("Paris"));
    assertThat(await(cities.at(EMPTY).readAgreed()).value()).containsOnly("London");
    await(cities.at(EMPTY).set("Rome"));

    assertThat(await(cities.at(NULL).readAgreed()).value()).containsOnly("Paris");
    assertThat(await(cities.readAgreed()).value())
        .isEqualTo(Map.of(EMPTY, Set.of("Rome"), NULL, Set.of("Paris")));
  }

  /** S920. */
  @Test
  void anEntitysSetSparesTheOtherEntryAtItsFormerPlace() {
    await(cities(Old.class).at(ADA).set("London"));
    cluster.author = new User(1);
    var cities = cities(New.class);

    await(cities.at(EMPTY).set("Rome"));
    await(cities.remove(EMPTY));
    await(cities.at(NULL).set("Paris"));
    settle();
    await(cities.at(EMPTY).set("Oslo"));

    assertThat(await(cities.readAgreed()).value())
        .isEqualTo(Map.of(EMPTY, Set.of("Oslo"), NULL, Set.of("Paris")));
  }

  /** S920. In each round the second write begins a little later. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void anEntitysOverlappingWritesToBothEntriesTakeEffect(boolean oldFirst, boolean removes) {
    for (int round = 0; round < 40; round++) {
      String key = "cities/" + round;
      var kind = Kind.register(String.class);
      cluster.author = null;
      await(state(Ranked.class).map(key, Ranked.class, kind).at(new Ranked("ada", 0)).set("Bath"));
      cluster.author = new User(1);
      var cities = state(New.class).map(key, New.class, kind);
      Supplier<Write> ofOld = () -> removes ? cities.remove(EMPTY) : cities.at(EMPTY).set("Rome");
      Supplier<Write> ofNew = () -> cities.at(NULL).set("Paris");

      Write first = (oldFirst ? ofOld : ofNew).get();
      simulation.runFor(Duration.ofNanos(round * 250_000L));
      await((oldFirst ? ofNew : ofOld).get());
      await(first);

      assertThat(await(cities.readAgreed()).value())
          .as(key)
          .isEqualTo(
              removes
                  ? Map.of(NULL, Set.of("Paris"))
                  : Map.of(NULL, Set.of("Paris"), EMPTY, Set.of("Rome")));
    }
  }

  /** S920. The new one's row has its dot, and is at no home yet. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void anEntitysWriteToTheOldSparesOneToTheNewThatWaitsForItsNote(boolean removes) {
    await(set(Old.class).add(ADA));
    await(cities(Old.class).at(ADA).set("London"));
    cluster.author = new User(1);
    cluster.notes.confirmation = new CompletableFuture<>();
    var cities = cities(New.class);

    List<Write> writes =
        List.of(
            set(New.class).remove(EMPTY),
            set(New.class).add(NULL),
            cities.at(NULL).set("Paris"),
            removes ? cities.remove(EMPTY) : cities.at(EMPTY).set("Rome"));
    simulation.runFor(Duration.ofMillis(100));
    cluster.notes.confirmation.complete(true);
    writes.forEach(this::await);

    assertThat(await(cities.readAgreed()).value().keySet())
        .isEqualTo(removes ? Set.of(NULL) : Set.of(NULL, EMPTY));
    assertThat(await(set(New.class).readAgreed()).value()).containsOnly(NULL);
  }

  /** S920. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  @Tag(SEVEN_NODES)
  void anEntitysSetsWithoutAHomeReplaceOnlyTheirOwnEntries(boolean oldFirst) {
    String writer = simulation.machine(0).name();
    String key =
        IntStream.range(0, 1_000)
            .mapToObj(number -> "cities/" + number)
            .filter(each -> !state(New.class).homes(each).contains(writer))
            .findFirst()
            .orElseThrow();
    await(state(Old.class).map(key, Old.class, Kind.register(String.class)).at(ADA).set("Bath"));
    cluster.author = new User(1);
    var cities = state(New.class).map(key, New.class, Kind.register(String.class));
    await(cities.at(EMPTY).set("Rome"));
    await(cities.at(NULL).set("Paris"));
    settle();
    Machine[] homes =
        IntStream.range(0, 7)
            .mapToObj(simulation::machine)
            .filter(machine -> state(New.class).homes(key).contains(machine.name()))
            .toArray(Machine[]::new);
    var cut = simulation.network().isolate(homes);
    simulation.runFor(Duration.ofSeconds(5));

    await(cities.at(oldFirst ? EMPTY : NULL).set("Oslo"));
    await(cities.at(oldFirst ? NULL : EMPTY).set("Oslo"));
    cut.heal();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(await(cities.readAgreed()).value())
        .isEqualTo(Map.of(EMPTY, Set.of("Oslo"), NULL, Set.of("Oslo")));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void anOldVersionThatReadsThemAsOneMayChangeNeither(boolean byAnEntity) {
    await(set(Old.class).add(ADA));
    await(set(New.class).add(NULL));
    await(cities(Old.class).at(ADA).set("London"));
    await(cities(New.class).at(NULL).set("Paris"));
    await(counts(Old.class).at(ADA).add(5));
    await(counts(New.class).at(NULL).add(1));
    cluster.author = byAnEntity ? new User(1) : null;

    for (Write write :
        List.of(
            set(Old.class).remove(ADA),
            cities(Old.class).remove(ADA),
            cities(Old.class).at(ADA).set("Rome"),
            counts(Old.class).at(ADA).reset())) {
      assertThat(await(write.outcome()))
          .isInstanceOfSatisfying(
              WriteOutcome.Refused.class,
              it -> assertThat(it.why()).isEqualTo(WriteOutcome.Why.UNKNOWN_PARTS));
    }

    assertThat(await(set(New.class).readAgreed()).value()).containsOnly(EMPTY, NULL);
    assertThat(await(cities(New.class).readAgreed()).value())
        .isEqualTo(Map.of(EMPTY, Set.of("London"), NULL, Set.of("Paris")));
    cluster.author = null;
    await(set(New.class).remove(EMPTY));
    await(set(Old.class).remove(ADA));
    await(counts(New.class).remove(EMPTY));
    await(counts(Old.class).remove(ADA));
    assertThat(await(set(New.class).readAgreed()).value()).isEmpty();
    assertThat(await(counts(New.class).readAgreed()).value()).isEmpty();
  }

  @Test
  void butItRemovesWhatIsOneToEveryVersion() {
    var ranked = state(New.class).set("members", Ranked.class);
    await(set(Old.class).add(ADA));
    await(ranked.add(new Ranked("ada", 0)));

    await(set(Old.class).remove(ADA));

    assertThat(await(ranked.readAgreed()).value()).isEmpty();
  }

  @Test
  void anOldVersionsSetLeavesTheKeyAsItIs() {
    await(cities(New.class).at(NULL).set("Paris"));

    await(cities(Old.class).at(ADA).set("London"));

    assertThat(await(cities(New.class).readAgreed()).value())
        .isEqualTo(Map.of(NULL, Set.of("London")));
  }

  @Test
  void anEntrysSubscriberHearsOnlyOfItOrIsRefused() {
    await(counts(Old.class).at(ADA).add(5));
    settle();
    var counts = counts(New.class);
    var told = new ArrayList<Long>();
    counts.at(NULL).subscribe(told::add);
    var refused = counts.at(EMPTY).subscribe(told::add);
    settle();

    await(counts(Old.class).at(ADA).add(5));
    await(counts.at(NULL).add(1));
    settle();

    assertThat(told).containsExactly(0L, 1L);
    assertThat(refused.ended()).isCompletedExceptionally();
    assertThat(await(counts.read())).isEqualTo(Map.of(EMPTY, 10L, NULL, 1L));
    await(counts.at(EMPTY).reset());
    assertThat(await(counts.readAgreed()).value()).isEqualTo(Map.of(NULL, 1L));
    await(counts.remove(NULL));
    assertThat(await(counts.readAgreed()).value()).isEmpty();
  }

  private <K> SharedSet<K> set(Class<K> version) {
    return state(version).set("members", version);
  }

  private <K> SharedMap<K, SharedRegister<String>, Set<String>> cities(Class<K> version) {
    return state(version).map("cities", version, Kind.register(String.class));
  }

  private <K> SharedMap<K, SharedCounter, Long> counts(Class<K> version) {
    return state(version).map("counts", version, Kind.counter());
  }

  private State state(Class<?> version) {
    return StateCluster.state(simulation.machine(version == New.class ? 0 : 1).node());
  }

  private void settle() {
    simulation.runFor(Duration.ofSeconds(3));
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
