package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.service.StateService;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** S60: a write that is acknowledged has taken away what slow nodes had, too. */
class SlowRemovalsTest {
  private static final String KEY = "key";
  private static final int SEEDS = 20;

  @Test
  void aRemoveOverASlowLinkTakesAwayAnAcknowledgedAdd() {
    overASlowLink(
        state -> state.set(KEY, String.class).add("ada"),
        state -> state.set(KEY, String.class).remove("ada"),
        state -> state.set(KEY, String.class).read(),
        Set.of());
  }

  @Test
  void soDoesAReset() {
    overASlowLink(
        state -> state.counter(KEY).add(5),
        state -> state.counter(KEY).reset(),
        state -> state.counter(KEY).read(),
        0L);
  }

  @Test
  void andASet() {
    overASlowLink(
        state -> state.register(KEY, String.class).set("old"),
        state -> state.register(KEY, String.class).set("new"),
        state -> state.register(KEY, String.class).read(),
        Set.of("new"));
  }

  /** The second write is made on a home to which the first has yet to get. */
  private static <T> void overASlowLink(
      Function<State, Write> first,
      Function<State, Write> second,
      Function<State, CompletableFuture<T>> read,
      T expected) {
    for (int seed = 0; seed < SEEDS; seed++) {
      var story = new Story(seed, 5);
      List<Machine> homes = story.homes(KEY);
      Damage delay = story.simulation.network().delay(homes.getLast(), Duration.ofMillis(900));
      story.await(first.apply(story.on(homes.getFirst())).outcome());

      assertThat(story.await(second.apply(story.on(homes.getLast())).outcome()))
          .isInstanceOf(WriteOutcome.Acknowledged.class);

      delay.heal();
      story.pass(3_000);
      assertThat(story.await(read.apply(story.on(0)))).as("seed " + seed).isEqualTo(expected);
    }
  }

  @Test
  void aRemoveIsRefusedWhileAHomeInReachDoesNotAnswerButASetIsNot() {
    var story = new Story(1, 5);
    var set = story.on(story.homes(KEY).getFirst()).set(KEY, String.class);
    var register = story.on(story.homes(KEY).getFirst()).register("other", String.class);
    story.await(set.add("ada").outcome());
    story.homes(KEY).getLast().hangDisk(Duration.ofSeconds(10));

    var removal = set.remove("ada");

    assertThat(story.await(register.set("x").outcome()))
        .isInstanceOf(WriteOutcome.Acknowledged.class);
    assertThat(story.await(removal.outcome()))
        .isInstanceOfSatisfying(
            WriteOutcome.Refused.class, it -> assertThat(it.detail()).contains("too slow"));
    assertThat(story.await(set.read())).containsExactly("ada");
  }

  @Test
  void norIsARemovalFromTheLedgerOfKeptProcesses() {
    var story = new Story(1, 5);
    String key = State.RESERVED_PREFIX + "kept/0";
    State own = story.homes(key).getFirst().node().part(StateService.class).ownState();
    story.await(own.set(key, String.class).add("ada").outcome());
    story.homes(key).getLast().hangDisk(Duration.ofSeconds(10));

    var removal = own.set(key, String.class).remove("ada").outcome();

    story.pass(500);
    assertThat(removal).isCompletedWithValue(new WriteOutcome.Acknowledged());
  }

  @Test
  void aHomeThatRestartsHoldsUpNoRemoveWhileItOpensItsStore() {
    var story = new Story(1, 5);
    var set = story.on(story.homes(KEY).getFirst()).set(KEY, String.class);
    story.await(set.add("ada").outcome());
    Machine home = story.homes(KEY).getLast();
    home.kill();
    home.hangDisk(Duration.ofSeconds(15));
    home.start();
    story.pass(5_000);

    assertThat(story.await(set.remove("ada").outcome()))
        .isInstanceOf(WriteOutcome.Acknowledged.class);
  }

  @Test
  void aRemoveThatIsMadeJustAsAHomeIsCutOffIsAcknowledgedOnceItsStreamHasEnded() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var story = new Story(seed, 5);
      var set = story.on(story.homes(KEY).getFirst()).set(KEY, String.class);
      story.await(set.add("ada").outcome());
      story.isolate(List.of(story.homes(KEY).getLast()));

      assertThat(story.await(set.remove("ada").outcome()))
          .as("seed " + seed)
          .isInstanceOf(WriteOutcome.Acknowledged.class);
    }
  }
}
