package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.RevisedCluster.TO_SETTLE;
import static dev.troupe.topics.simulation.RevisedCluster.offsetIn;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network;
import dev.troupe.log.simulation.LogDisk;
import dev.troupe.process.Pid;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.History;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.Summary;
import dev.troupe.topics.TopicLimits;
import dev.troupe.topics.simulation.RevisedCluster.Clear;
import dev.troupe.topics.simulation.RevisedCluster.Keep;
import dev.troupe.topics.simulation.RevisedCluster.Replace;
import dev.troupe.topics.simulation.RevisedCluster.Say;
import dev.troupe.topics.simulation.RevisedCluster.Together;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Messages that are replaced, withdrawn or cleared, and a topic's own limits. */
class RevisionsTest {
  private static final Duration KEPT = ofSeconds(150);

  private final RevisedCluster nodes = new RevisedCluster(1, KEPT);

  @Test
  void aReplacedMessageKeepsItsPlaceTimeAndKeyAndOnlyItsLastFormIsLeft() {
    nodes.say("first-form");
    nodes.say("other");
    Event.Published<String> before = scan().getFirst();

    nodes.ask(null, ticket -> new Replace(1, "second-form", ticket));
    nodes.ask(null, ticket -> new Replace(1, "third-form", ticket));

    assertThat(nodes.history())
        .containsExactly("third-form by 4", "other", "gone []", "1 is third-form");
    assertThat(scan().getFirst().timeMillis()).isEqualTo(before.timeMillis());
    assertThat(scan().getFirst().key()).isEqualTo(before.key());
    assertThat(scan()).map(Event.Published::timeMillis).isSorted();
    nodes.simulation.runFor(TO_SETTLE);
    assertThat(nodes.onDisks()).contains("third-form").doesNotContain("second-form");
  }

  @Test
  void requestsThatComeTogetherLeaveNoFormBehind() {
    nodes.say("said");
    var receipts =
        IntStream.range(0, 5)
            .mapToObj(
                it -> nodes.topic(0).submit(null, ticket -> new Replace(1, "form-" + it, ticket)))
            .toList();
    receipts.forEach(nodes.cluster::await);

    nodes.withdraw(1L);

    assertThat(nodes.history())
        .hasSize(7)
        .endsWith("gone [1]")
        .allMatch(it -> it.startsWith("gone"));
    nodes.simulation.runFor(TO_SETTLE);
    assertThat(nodes.onDisks()).doesNotContain("form-", "said");
  }

  @Test
  void aRetryBringsBackNeitherAMessageNorAnEarlierForm() {
    nodes.say("said");
    nodes.replace(1, "edited");
    nodes.replace(1, "again");

    assertThat(offsetIn(nodes.replace(1, "edited"))).isEqualTo(2);
    assertThat(nodes.history().getFirst()).isEqualTo("again by 3");

    nodes.withdraw(1L);
    restartAll();

    assertThat(nodes.say("said")).isEqualTo(1);
    assertThat(nodes.replace(1, "late")).isEqualTo(Reviser.GONE);
    assertThat(nodes.withdraw(1L, 4L, 5L, 0L, -1L)).isEqualTo(Reviser.GONE);
    assertThat(nodes.history()).containsExactly("gone []", "gone []", "gone []", "gone [1]");
  }

  @Test
  void summariesPassOverNoticesAndWithdrawnMessages() {
    List.of("a", "b", "c", "d").forEach(nodes::say);
    Long time = nodes.retried(it -> nodes.kind(it).latestTimes(List.of("hall"))).get("hall");
    nodes.simulation.runFor(ofSeconds(1));
    IntStream.range(0, 12).forEach(it -> nodes.replace(3, "c" + it));
    nodes.withdraw(1L, 4L);

    assertThat(summary(null)).isEqualTo("2 c11");
    assertThat(summary(2L)).isEqualTo("1 c11");
    assertThat(summary(3L)).isEqualTo("0 c11");
    assertThat(nodes.retried(it -> nodes.kind(it).latestTimes(List.of("hall"))).get("hall"))
        .isEqualTo(time);

    nodes.say("e");
    assertThat(summary(2L)).isEqualTo("2 e");

    nodes.ask(null, Clear::new);
    assertThat(summary(null)).isEqualTo("0 none");
  }

  @Test
  void aClearedTopicKeepsNothingButStillKnowsARetry() {
    nodes.say("secret-1");
    nodes.replace(1, "secret-2");

    nodes.ask(null, Clear::new);
    nodes.say("later");
    restartAll();

    assertThat(nodes.say("secret-1")).isEqualTo(1);
    assertThat(nodes.history()).containsExactly("all gone", "later");
    nodes.simulation.runFor(TO_SETTLE);
    assertThat(nodes.onDisks()).contains("later").doesNotContain("secret");
  }

  @Test
  void aHomeThatWasDownNeitherShowsNorKeepsWhatWasWithdrawn() {
    nodes.say("secret");
    nodes.say("kept");
    Machine home = nodes.seats().getFirst();
    home.kill();
    nodes.withdraw(1L);

    nodes.start(home);
    nodes.cluster.nodes.awaitReady();

    assertThat(nodes.cluster.await(nodes.topic(home.index()).scan(0, 1000)).messages())
        .map(RevisedCluster::brief)
        .containsExactly("gone []", "kept", "gone [1]");
    nodes.simulation.runFor(TO_SETTLE);
    assertThat(nodes.onDisks()).doesNotContain("secret");
  }

  @Test
  void aHomeThatWasCutOffDoesNotAnswerBeforeItHasCaughtUp() {
    nodes.say("secret");
    nodes.say("kept");
    Machine home = nodes.seats().getFirst();
    Network.Damage cut = nodes.simulation.network().isolate(home);
    nodes.simulation.runFor(ofSeconds(10));
    nodes.withdraw(1L);
    cut.heal();

    for (int look = 0; look < 50; look++) {
      var page = nodes.topic(home.index()).scan(0, 1000);
      nodes.simulation.runFor(ofSeconds(1).dividedBy(10));
      nodes.simulation.then(
          page.exceptionally(_ -> null),
          it -> assertThat(String.valueOf(it)).doesNotContain("secret"));
    }
    nodes.simulation.runFor(TO_SETTLE);
    assertThat(nodes.onDisks()).doesNotContain("secret");
  }

  @Test
  void aSpareThatHasMergedAndIsThenCutOffLosesItsCopyToo() {
    withdrawWhileASpareIsCutOff(() -> {});
  }

  /** D2613. */
  @Test
  void soItDoesIfAllHomesRestartMeanwhile() {
    withdrawWhileASpareIsCutOff(
        () -> {
          for (Machine home : nodes.seats().subList(0, 3)) {
            home.kill();
            nodes.start(home);
            nodes.simulation.runFor(ofSeconds(20));
          }
        });
  }

  private void withdrawWhileASpareIsCutOff(Runnable meanwhile) {
    nodes.say("before");
    nodes.say("secret");
    keep(new TopicLimits(ofMinutes(30), null));
    nodes.say("secret too");
    Machine spare = nodes.seats().get(3);
    spare.kill();
    nodes.start(spare);
    nodes.simulation.runFor(ofSeconds(20));
    assertThat(LogDisk.of(spare).records()).isNotEmpty();

    Network.Damage cut = nodes.simulation.network().isolate(spare);
    nodes.withdraw(2L, 3L);
    nodes.simulation.runFor(TO_SETTLE);
    meanwhile.run();
    cut.heal();

    nodes.simulation.runFor(TO_SETTLE);
    assertThat(nodes.onDisks()).contains("before").doesNotContain("secret");
  }

  /** T2434. */
  @Test
  void aClearingTakesWhatWasAskedBeforeItAndNothingLater() {
    nodes.say("old");
    var edit = nodes.topic(0).submit(null, it -> new Replace(1, "old too", it));
    var clearing = nodes.topic(0).submit(null, Clear::new);
    var post = nodes.topic(0).submit(null, it -> new Say("later", it));

    assertThat(offsetIn(nodes.cluster.await(post)))
        .isGreaterThan(offsetIn(nodes.cluster.await(clearing)));
    nodes.cluster.await(edit);
    assertThat(nodes.history()).containsExactly("all gone", "later");

    nodes.ask(null, it -> new Together(List.of(new Clear(it), new Say("snapshot", it))));
    assertThat(nodes.history()).containsExactly("all gone", "snapshot");
  }

  /** T2432. */
  @Test
  void aReadThatMeetsAClearingTakesNoMessageForUnreadable() {
    var pages = new ArrayList<CompletableFuture<History<String>>>();
    for (int round = 0; round < 3; round++) {
      long first = nodes.say("first " + round);
      nodes.replace(first, "edited " + round); // So the owner must read from the disks.
      var cleared = nodes.topic(0).submit(null, Clear::new);
      while (!cleared.isDone()) {
        pages.add(nodes.topic(0).history(null, 9, null));
        nodes.simulation.runFor(Duration.ofNanos(200_000));
      }
      pages.forEach(nodes.cluster::await);
    }

    assertThat(pages)
        .map(it -> it.resultNow().messages().size())
        .isNotEmpty()
        .allMatch(size -> size <= 3);
  }

  /** T2435. */
  @Test
  void anEarlierReplacementStandsForItsMessageToo() {
    nodes.say("said");
    long first = offsetIn(nodes.replace(1, "edited"));
    nodes.replace(1, "edited again");

    assertThat(nodes.withdraw(first)).isInstanceOf(Receipt.Accepted.class);

    assertThat(nodes.history()).containsExactly("gone []", "gone []", "gone []", "gone [1]");
    assertThat(nodes.withdraw(first)).isEqualTo(Reviser.GONE);
  }

  /** T2439. */
  @Test
  void anEditEndsWithItsMessage() {
    keep(new TopicLimits(ofSeconds(240), null));
    nodes.ask(null, ticket -> new Say("secret", ticket));
    nodes.simulation.runFor(ofSeconds(220));
    long other = nodes.say("other");
    long edit = offsetIn(nodes.ask(null, ticket -> new Replace(1, "secret too", ticket)));
    nodes.replace(other, "another");
    assertThat(nodes.history()).contains("1 is secret too");

    for (int look = 0; look < 2; look++) { // First it is only hidden, and then deleted.
      nodes.simulation.runFor(ofSeconds(look == 0 ? 22 : 60));
      var heard = new ArrayList<Event<String>>();
      subscribe(From.after(new Position(0, 0)), heard);

      assertThat(nodes.history()).containsExactly("another by 4", "gone []", "2 is another");
      assertThat(heard.toString()).contains("another").doesNotContain("secret");
    }

    assertThat(nodes.withdraw(edit)).isEqualTo(Reviser.GONE);
    nodes.simulation.runFor(ofSeconds(70));
    assertThat(nodes.onDisks()).contains("another").doesNotContain("secret");
  }

  /** T2439. */
  @Test
  void butItCanStillBeWipedWhileThatIsOnlyHidden() {
    keep(new TopicLimits(ofSeconds(240), null));
    nodes.ask(null, ticket -> new Say("secret", ticket));
    nodes.simulation.runFor(ofSeconds(220));
    long edit = offsetIn(nodes.ask(null, ticket -> new Replace(1, "secret too", ticket)));
    nodes.simulation.runFor(ofSeconds(22));
    assertThat(nodes.history()).containsExactly("gone []");

    assertThat(nodes.withdraw(edit)).isInstanceOf(Receipt.Accepted.class);

    keep(new TopicLimits(ofSeconds(2_400), null));
    nodes.simulation.runFor(ofSeconds(70));
    assertThat(nodes.onDisks()).doesNotContain("secret");
  }

  /** T2439. */
  @Test
  void andItsTextLeavesTheDisksWithThatOfItsMessage() {
    keep(new TopicLimits(ofSeconds(240), null));
    nodes.ask(null, ticket -> new Say("secret", ticket));
    nodes.simulation.runFor(ofSeconds(220));
    nodes.replace(1, "secret too");

    nodes.simulation.runFor(ofSeconds(160));

    assertThat(nodes.onDisks().contains("secret too")).as("the edit is on a disk").isFalse();
  }

  /** T2439. What it then fetches of the edit cannot replace the text that it has. */
  @Test
  void aSeatThatHasMissedSuchAnEditNeverShowsTheEarlierText() {
    keep(new TopicLimits(ofSeconds(240), null));
    nodes.ask(null, ticket -> new Say("secret", ticket));
    nodes.simulation.runFor(ofSeconds(225));
    Machine away = nodes.seats().getFirst();
    away.crash();
    nodes.replace(1, "harmless");
    nodes.say("other");
    while (nodes.onDisks().contains("harmless")) {
      nodes.simulation.runFor(ofSeconds(1));
      assertThat(nodes.seats()).contains(away);
    }
    keep(new TopicLimits(ofSeconds(2_400), null));

    nodes.start(away);
    nodes.simulation.runFor(RevisedCluster.TO_SETTLE);

    assertThat(RevisedCluster.onDisk(away)).contains("other").doesNotContain("secret");
  }

  /** D3001. A retry key keeps the first for minutes, and all behind it with it. */
  @Test
  void historyHasNoHoleBehindAMessageThatItsKeyKeeps() {
    keep(new TopicLimits(ofMinutes(60), 20_000L));
    nodes.ask(new Key("ada", "1"), ticket -> new Say("first", ticket));
    IntStream.range(0, 40).forEach(_ -> nodes.ask(null, it -> new Say("x".repeat(2_000), it)));

    int count = 0;
    for (Position before = null; ; ) {
      Position from = before;
      History<String> page = nodes.retried(it -> nodes.topic(it).history(from, 5, null));
      assertThat(page.lost()).isFalse();
      count += page.messages().size();
      if (!page.more()) {
        break;
      }
      before = page.messages().getFirst().position();
    }
    assertThat(count).isEqualTo(41);
  }

  /** D3005. The spare that has stood in keeps that message in its head. */
  @ParameterizedTest
  @CsvSource({"false, 0", "false, 150", "true, 150"})
  void aSpareShowsNoMessageThatIsBeyondTheSize(boolean isRaisedThen, int laterSeconds) {
    keep(new TopicLimits(ofMinutes(60), 20_000L));
    nodes.ask(null, it -> new Say("first", it));
    Machine home = nodes.seats().getFirst();
    home.crash();
    nodes.ask(null, it -> new Say("meanwhile", it));
    nodes.start(home);
    nodes.simulation.runFor(ofSeconds(10));
    IntStream.range(0, 40).forEach(_ -> nodes.ask(null, it -> new Say("x".repeat(2_000), it)));
    nodes.simulation.runFor(ofSeconds(laterSeconds));
    if (isRaisedThen) {
      keep(new TopicLimits(ofMinutes(60), 1L << 20));
    }

    History<String> page = nodes.retried(it -> nodes.topic(it).history(null, 200, null));

    assertThat(page.messages()).hasSizeBetween(9, 14);
    assertThat(page).matches(it -> it.expired() && !it.lost() && !it.more());
  }

  /** T2437. */
  @Test
  void theOwnersMemoryKeepsToTheTopicsLimits() {
    keep(new TopicLimits(ofSeconds(5), null));
    nodes.ask(null, ticket -> new Say("secret", ticket));
    var heard = new ArrayList<Event<String>>();
    subscribe(From.now(), new ArrayList<>()); // So the topic keeps its owner.
    nodes.simulation.runFor(ofSeconds(15));

    subscribe(From.after(new Position(0, 0)), heard);

    assertThat(heard).noneMatch(Event.Published.class::isInstance);
    assertThat(nodes.history()).isEmpty();
  }

  /** D2433. The disks read and send the messages of one write in one piece. */
  @Test
  void editsCannotMakeOneWriteLargerThanAWriteMayBe() {
    String large = "x".repeat(3 << 20);
    keep(new TopicLimits(null, 1L << 30));
    nodes.ask(null, it -> new Together(List.copyOf(Collections.nCopies(30, new Say("small", it)))));

    long rejected =
        LongStream.rangeClosed(1, 30)
            .filter(
                at -> nodes.ask(null, it -> new Replace(at, large, it)) instanceof Receipt.Rejected)
            .findFirst()
            .orElseThrow();

    assertThat(rejected).isGreaterThan(6);
    assertThat(nodes.replace(1, "short again")).isInstanceOf(Receipt.Accepted.class);
    assertThat(nodes.ask(null, it -> new Replace(rejected, large, it)))
        .isInstanceOf(Receipt.Accepted.class);
  }

  /** D2433. */
  @Test
  void anEditCostsNoMoreForTheEditsOfItsNeighbours() {
    String large = "x".repeat(100_000);
    IntStream.range(0, 20).forEach(it -> nodes.say("small " + it));
    IntConsumer enlarge =
        offset -> {
          nodes.ask(null, ticket -> new Replace(offset, large, ticket));
          var page = nodes.retried(it -> nodes.topic(it).scan(offset - 1, 1));
          assertThat(page.messages().getFirst().message()).isEqualTo(large);
        };
    IntStream.range(1, 20).forEach(enlarge);
    nodes.simulation.runFor(TO_SETTLE);

    assertThat(nodes.bytesReadBy(() -> enlarge.accept(20))).isLessThan(10L * large.length());
  }

  @Test
  void fullDisksTakeWhatFreesRoom() {
    nodes.say("said");
    nodes.simulation.machines().forEach(it -> LogDisk.of(it).setNearlyFull(true));
    nodes.simulation.runFor(ofSeconds(3));

    assertThat(nodes.cluster.await(nodes.topic(0).submit(null, ticket -> new Say("more", ticket))))
        .isInstanceOf(Receipt.Overloaded.class);
    assertThat(nodes.withdraw(1L)).isInstanceOf(Receipt.Accepted.class);
    assertThat(nodes.ask(null, Clear::new)).isInstanceOf(Receipt.Accepted.class);
  }

  /** D2585. */
  @Test
  void aWithdrawalOnDisksThatHaveFilledInTurnLeavesItsTopicReadable() {
    long first = nodes.say("withdrawn");
    for (Machine home : nodes.seats().subList(0, 3)) {
      nodes.say("early beside " + home);
      nodes.say("late beside " + home);
      LogDisk.of(home).setNearlyFull(true);
      nodes.simulation.runFor(ofSeconds(3));
    }

    assertThat(nodes.withdraw(first)).isInstanceOf(Receipt.Accepted.class);
    nodes.simulation.runFor(ofSeconds(10));

    assertThat(nodes.history())
        .doesNotContain("withdrawn")
        .filteredOn(it -> it.contains("beside"))
        .hasSize(6);
  }

  @Test
  void anAgeOfItsOwnHoldsBothWaysAndAcrossRestarts() {
    var longer = new TopicLimits(ofMinutes(30), null);
    nodes.say("old");
    keep(longer);
    restartAll();
    nodes.simulation.runFor(KEPT.plusSeconds(30));
    TopicLimits found = nodes.retried(it -> nodes.topic(it).ownLimits());
    assertThat(found).isEqualTo(longer);
    assertThat(nodes.history()).containsExactly("old");

    nodes.ask(null, ticket -> new Say("new", ticket));
    keep(new TopicLimits(ofSeconds(100), null));
    nodes.simulation.runFor(TO_SETTLE);
    assertThat(nodes.history()).containsExactly("new");

    keep(TopicLimits.NONE);
    nodes.simulation.runFor(ofSeconds(45));
    assertThat(nodes.history()).containsExactly("new");
  }

  @Test
  void aSizeOfItsOwnDropsTheOldest() {
    keep(new TopicLimits(null, 4096L));
    IntStream.range(0, 20).forEach(it -> nodes.ask(null, t -> new Say(it + " ".repeat(1000), t)));

    nodes.simulation.runFor(TO_SETTLE);

    assertThat(nodes.history()).map(String::strip).hasSizeBetween(4, 6).endsWith("19");
  }

  @Test
  void theTopicsOfAKindAreListedByShard() {
    nodes.say("said");
    nodes.cluster.await(
        nodes.kind(0).get("other").submit(new Key("a", "b"), it -> new Say("", it)));

    var all = new ArrayList<String>();
    for (int shard = 0; shard < nodes.kind(1).shards(); shard++) {
      all.addAll(nodes.cluster.await(nodes.kind(1).ids(shard)));
    }

    assertThat(all).containsExactlyInAnyOrder("hall", "other");
  }

  private void keep(TopicLimits limits) {
    assertThat(nodes.ask(null, it -> new Keep(limits, it))).isInstanceOf(Receipt.Accepted.class);
  }

  private void subscribe(From from, List<Event<String>> heard) {
    Pid<Event<String>> ada =
        TopicsNode.of(nodes.cluster.machine(0).node())
            .processes()
            .spawn((_, event) -> heard.add(event));
    nodes.topic(0).subscribe(ada, from, event -> event);
    nodes.simulation.runUntil(
        ofSeconds(10), () -> heard.stream().anyMatch(Event.Live.class::isInstance));
  }

  private void restartAll() {
    nodes.simulation.machines().forEach(Machine::crash);
    nodes.simulation.machines().forEach(nodes::start);
    nodes.cluster.nodes.awaitReady();
  }

  private List<Event.Published<String>> scan() {
    return nodes.retried(it -> nodes.topic(it).scan(0, 100_000)).messages();
  }

  private String summary(@Nullable Long read) {
    Position mark = read == null ? null : new Position(0, read);
    Summary<String> found = nodes.retried(it -> nodes.topic(it).summary(mark, null));
    return found.unread() + " " + (found.last() == null ? "none" : found.last().message());
  }
}
