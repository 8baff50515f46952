package dev.troupe.state.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that the homes must agree on. */
class AgreedReadTest {
  private static final String KEY = "key";

  @Test
  void inCalmAllHomesAnswerAtOnce() {
    var story = new Story(1, 5);
    SharedSet<String> set = setOn(story, story.others(KEY).getFirst());
    story.await(set.add("ada"));

    assertThat(within(story, ofMillis(100), set)).isEqualTo(new Agreed<>(Set.of("ada"), true));
  }

  @Test
  void aHomeThatHasGoneUnnoticedIsNotWaitedFor() {
    var story = new Story(1, 5);
    SharedSet<String> set = setOn(story, story.others(KEY).getFirst());
    story.await(set.add("ada"));
    story.pass(3_000);

    story.homes(KEY).getFirst().crash();

    assertThat(within(story, ofMillis(300), set)).isEqualTo(new Agreed<>(Set.of("ada"), false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void justAfterAHealItShowsWhatWasRemovedBeyondTheCut(boolean onlyWitnessDies) {
    for (int seed = 1; seed <= 5; seed++) {
      var story = new Story(seed, 5);
      List<Machine> behind = story.homes(KEY).subList(0, 2);
      Machine witness = story.homes(KEY).getLast();
      story.await(setOn(story, witness).add("lobby"));
      Damage cut = story.isolate(behind);
      story.pass(5_000);
      story.await(setOn(story, witness).remove("lobby"));
      if (onlyWitnessDies) {
        witness.crash();
      }
      assertThat(story.on(behind.getFirst()).isConverging()).isFalse();

      cut.heal();
      story.simulation.runUntil(Duration.ofSeconds(5), story.on(behind.getFirst())::isConverging);
      var reads = new ArrayList<CompletableFuture<Agreed<Set<String>>>>();
      for (int read = 0; read < 50; read++) {
        reads.add(setOn(story, behind.getFirst()).readAgreed());
        story.pass(10);
      }

      reads.forEach(read -> assertThat(story.await(read).value()).isEmpty());
    }
  }

  @Test
  void aSlowHomeIsWaitedForWellBeyondTheTimeThatConvergingShouldTake() {
    var story = new Story(1, 5);
    Machine slow = story.homes(KEY).getFirst();
    SharedSet<String> set = setOn(story, story.others(KEY).getFirst());
    Damage cut = story.isolate(List.of(slow));
    story.pass(5_000);
    cut.heal();
    story.pass(8_000);

    slow.node().pause(Duration.ofSeconds(1));

    assertThat(within(story, Duration.ofSeconds(2), set).byAllHomes()).isTrue();
  }

  @Test
  void aRestartIsNoHeal() {
    var story = new Story(1, 5);
    story.pass(3_000);

    story.simulation.machine(1).crash();
    story.simulation.machine(1).start();

    for (int step = 0; step < 50; step++) {
      story.pass(100);
      assertThat(story.on(0).isConverging()).isFalse();
    }
  }

  private static SharedSet<String> setOn(Story story, Machine machine) {
    return story.on(machine).set(KEY, String.class);
  }

  private static Agreed<Set<String>> within(Story story, Duration time, SharedSet<String> set) {
    var read = set.readAgreed();
    story.simulation.runUntil(time, read::isDone);
    return read.join();
  }
}
