package dev.troupe.state.simulation;

import static dev.troupe.state.simulation.ChangedRecords.Maker.NEW;
import static dev.troupe.state.simulation.ChangedRecords.Maker.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.simulation.ChangedRecords.Maker;
import dev.troupe.state.simulation.HiddenWritesTest.User;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * S25. An entity has added two tags on a node that was just cut off. Its next run, of a version
 * whose constructor puts tags in lower case, has removed one of them.
 */
class LateSpellingsTest {
  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster =
      new TimedCluster(simulation, 64) {
        @Override
        Codec codecForValues() {
          return new Codec();
        }
      };
  private Runnable heal = () -> {};

  @BeforeEach
  void addLateAndRemove() {
    cluster.start(5);
    heal = simulation.network().isolate(simulation.machine(1))::heal;
    cluster.author = new User(1);
    Write late = tags(1, OLD).addAll(List.of(OLD.make("Tag", "Java"), OLD.make("Tag", "Go")));
    assertThat(await(late.outcome())).isInstanceOf(WriteOutcome.Unknown.class);
    cluster.author = new User(2);
    await(tags(0, NEW).remove(NEW.make("Tag", "java")));
  }

  @Test
  void theRemoveHoldsWithinThreeSecondsOfTheHealOfALongCut() {
    simulation.runFor(Duration.ofSeconds(30));

    heal.run();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(stored()).containsOnly("Tag[text=Go]");
  }

  @Test
  void theEntitysLaterAddStays() {
    cluster.author = new User(3);
    await(tags(2, OLD).add(OLD.make("Tag", "JAVA")));

    heal.run();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(stored()).containsOnly("Tag[text=Go]", "Tag[text=JAVA]");
  }

  @Test
  void soDoesAnotherWritersAdd() {
    cluster.author = null;
    await(tags(2, OLD).add(OLD.make("Tag", "Java")));

    heal.run();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(stored()).containsOnly("Tag[text=Go]", "Tag[text=Java]");
  }

  @Test
  void aLaterRunWithdrawsTheNotesThatARestartHasLeft() {
    simulation.machine(0).kill();
    simulation.machine(0).start();
    var _ = tags(0, NEW);

    heal.run();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(stored()).containsOnly("Tag[text=Go]");
    cluster.author = new User(3);
    await(tags(0, NEW).add(NEW.make("Tag", "c")));
    simulation.runUntil(Duration.ofSeconds(60), () -> !hasNotes());
  }

  @Test
  void itHoldsIfTheRemoversNodeStaysAway() {
    var _ = tags(4, NEW);
    simulation.machine(0).kill();
    simulation.runFor(Duration.ofSeconds(30));

    heal.run();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(stored()).containsOnly("Tag[text=Go]");
  }

  @Test
  void oneThatComesLongAfterTheHealSparesLaterAddsAndThoseOfOthers() {
    simulation.machine(0).kill();
    simulation.machine(0).start();
    heal.run();
    simulation.runFor(Duration.ofSeconds(60));
    cluster.author = new User(3);
    await(tags(2, OLD).add(OLD.make("Tag", "JAVA")));
    cluster.author = null;
    await(tags(2, OLD).add(OLD.make("Tag", "JaVa")));

    var _ = tags(4, NEW);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(stored()).containsOnly("Tag[text=Go]", "Tag[text=JAVA]", "Tag[text=JaVa]");
  }

  /** The old version only strips a word, so its remove has not meant the one with a capital. */
  @Test
  void aNodeWithOtherCodeLeavesItAlone() {
    await(words(2, OLD).add(OLD.make("Word", "Java")));
    cluster.author = new User(3);
    await(words(3, OLD).remove(OLD.make("Word", "java")));
    var _ = words(0, NEW);
    simulation.machine(3).kill();
    simulation.machine(3).start();

    heal.run();
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(await(words(2, OLD).readAgreed()).value()).containsOnly(OLD.make("Word", "Java"));
  }

  @Test
  void aRemoverThatKeepsRunningWithdrawsItsNotes() {
    assertThat(hasNotes()).isTrue();

    heal.run();

    simulation.runUntil(Duration.ofSeconds(60), () -> !hasNotes());
  }

  /** After the restart no node has the remover's constructor, and only that could tell. */
  @Test
  void itHoldsAlsoIfTheRemoversNodeHasRestarted() {
    simulation.machine(0).kill();
    simulation.machine(0).start();

    heal.run();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(stored()).containsOnly("Tag[text=Go]");
  }

  /** S200. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNoteOfARemovalThatWasNeverSentHidesNoAdd(boolean clears) {
    cluster.author = new User(3);
    await(tags(2, OLD).add(OLD.make("Tag", "c")));
    cluster.notes.isFailing = true;
    Write unsent = clears ? tags(2, OLD).clear() : tags(2, OLD).remove(OLD.make("Tag", "Go"));
    assertThat(await(unsent.outcome())).isInstanceOf(WriteOutcome.Unknown.class);
    cluster.notes.isFailing = false;
    cluster.author = new User(4);
    await(tags(0, NEW).remove(NEW.make("Tag", "go")));

    heal.run();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(stored()).containsOnly("Tag[text=c]");
  }

  /** As the old version reads them, which tells all spellings apart. */
  private List<String> stored() {
    Set<Object> tags = await(tags(2, OLD).readAgreed()).value();
    return tags.stream().map(Object::toString).toList();
  }

  private boolean hasNotes() {
    return !cluster.notes.saved.isEmpty();
  }

  private SharedSet<Object> words(int machine, Maker version) {
    return StateCluster.state(simulation.machine(machine).node())
        .set("words", version.type("Word"));
  }

  private SharedSet<Object> tags(int machine, Maker version) {
    return StateCluster.state(simulation.machine(machine).node()).set("tags", version.type("Tag"));
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
