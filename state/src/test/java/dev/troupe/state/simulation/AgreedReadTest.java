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
import java.util.stream.IntStream;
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

  @Test
  void anExcerptCountsEachElementOnceAndFetchesOnlyTheFirst() {
    var story = new Story(1, 5);
    List<String> all = IntStream.range(10_000, 15_000).mapToObj(Integer::toString).toList();
    story.homes(KEY).forEach(writer -> story.await(setOn(story, writer).addAll(all)));
    story.pass(3_000);
    SharedSet<String> set = setOn(story, story.others(KEY).getFirst());
    var home = story.homes(KEY).getFirst().node();
    long sent = home.bytesSent();
    var expected = new SharedSet.Excerpt<>(all.subList(0, 100), all.size());

    assertThat(story.await(set.agreedExcerpt(100))).isEqualTo(new Agreed<>(expected, true));
    assertThat(home.bytesSent() - sent).isLessThan(30_000);
    assertThat(story.await(set.excerpt(100))).isEqualTo(expected);
    assertThat(story.await(set.excerpt(9_000))).isEqualTo(new SharedSet.Excerpt<>(all, all.size()));
  }

  /** S490. A repeated add moves the earlier row to a place of its own, until it removes that. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 100})
  void anElementThatIsBeingAddedAgainCountsOnce(int limit) {
    var story = new Story(1, 5);
    List<String> all = List.of("a", "b", "c", "d");
    SharedSet<String> set = setOn(story, story.others(KEY).getFirst());
    story.await(set.addAll(all));

    var reads = new ArrayList<CompletableFuture<SharedSet.Excerpt<String>>>();
    for (int step = 0; step < 200; step++) {
      if (step % 10 == 0) {
        var _ = setOn(story, story.homes(KEY).get(step % 3)).addAll(all);
      }
      reads.add(set.excerpt(limit));
      reads.add(set.agreedExcerpt(limit).thenApply(Agreed::value));
      story.pass(1);
    }

    assertThat(reads.stream().map(story::await))
        .containsOnly(new SharedSet.Excerpt<>(all.stream().limit(limit).toList(), all.size()));
  }

  @Test
  void homesThatCountAsManyButOtherElementsDoNotAgree() {
    var story = new Story(1, 7);
    Machine lone = story.homes(KEY).getFirst();
    SharedSet<String> set = setOn(story, story.homes(KEY).getLast());
    story.await(set.add("a"));
    Damage cut = story.isolate(List.of(lone, story.others(KEY).get(0), story.others(KEY).get(1)));
    story.pass(5_000);
    story.await(set.add("b"));
    story.await(setOn(story, lone).add("c"));

    cut.heal();
    var reads = new ArrayList<CompletableFuture<Agreed<SharedSet.Excerpt<String>>>>();
    for (int read = 0; read < 1_000; read++) {
      reads.add(set.agreedExcerpt(1));
      story.pass(read < 950 ? 1 : 200);
    }

    assertThat(reads.stream().map(story::await).filter(Agreed::byAllHomes))
        .isNotEmpty()
        .allMatch(it -> it.value().size() == 3);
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
