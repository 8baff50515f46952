package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.Kind;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.WriteOutcome.Why;
import dev.troupe.state.simulation.HiddenWritesTest.User;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the notes of an entity's writes cost, and what happens when they fail or fill up. */
class WriteNotesTest {
  private static final Essay LARGE = new Essay("x".repeat(300_000));

  record Essay(String text) {}

  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster = new TimedCluster(simulation, 1);

  @BeforeEach
  void start() {
    cluster.start(5);
    cluster.author = new User(1);
  }

  @Test
  void writesWithoutRecordsOrWithoutAnEntityNeverTouchTheLog() {
    await(state().set("rooms", String.class).add("lobby"));
    await(state().set("rooms", String.class).clear());
    await(state().map("titles", Long.class, Kind.register(String.class)).at(1L).set("one"));
    cluster.author = null;
    await(set("a", LARGE));

    assertThat(cluster.notes.calls).isZero();
  }

  @Test
  void aBurstThatIsLargerThanTheNotesWaitsForRoomAndLeavesNone() {
    List<Write> burst = IntStream.range(0, 12).mapToObj(key -> set("" + key, LARGE)).toList();

    burst.forEach(this::await);

    simulation.runUntil(Duration.ofSeconds(30), cluster.notes.saved::isEmpty);
  }

  @Test
  void whileAHomeIsAwayOneRegisterTakesOneNoteAndTooManyAreRefused() {
    Machine home =
        simulation.machines().stream()
            .filter(it -> it.index() > 0 && state().homes("a").contains(it.name()))
            .findFirst()
            .orElseThrow();
    var cut = simulation.network().isolate(home);
    simulation.runFor(Duration.ofSeconds(4));
    for (String key : List.of("a", "a", "a", "a", "a", "b", "c", "d", "d")) {
      await(set(key, LARGE));
    }

    Write tooMany = set("e", LARGE);

    assertRefused(tooMany, Why.UNAVAILABLE);
    cut.heal();
    await(tooMany.retrying(Duration.ofSeconds(25)));
  }

  @Test
  void noWriteIsSentWithoutItsNote() {
    await(set("a", new Essay("first")));
    cluster.notes.isFailing = true;

    Write unsaved = set("a", new Essay("second"));
    assertThat(await(unsaved.outcome())).isInstanceOf(WriteOutcome.Unknown.class);
    assertRefused(set("a", new Essay("unread")), Why.UNAVAILABLE);
    assertHolds("first");

    cluster.notes.isFailing = false;
    await(unsaved.retry());
    assertHolds("second");
  }

  private void assertHolds(String text) {
    assertThat(await(state().register("a", Essay.class).readAgreed()).value())
        .containsOnly(new Essay(text));
  }

  private void assertRefused(Write write, Why why) {
    assertThat(await(write.outcome()))
        .isInstanceOfSatisfying(
            WriteOutcome.Refused.class, it -> assertThat(it.why()).isEqualTo(why));
  }

  private Write set(String key, Essay value) {
    return state().register(key, Essay.class).set(value);
  }

  private State state() {
    return StateCluster.state(simulation.machine(0).node());
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
