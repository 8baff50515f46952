package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.BareTopics.padded;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.From;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Retention;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A planned move of a topic that retains much. */
class MovingALongLogTest {
  private static final String LOBBY = "lobby";
  private static final Duration MINUTE = Duration.ofMinutes(1);

  /** T5. */
  @Test
  void aBusyTopicStillRetainsItsNewestMessagesAndKeysAfterAMove() {
    returnAndRetryAfter(true);
  }

  @Test
  void control_aBusyTopicThatStays() {
    returnAndRetryAfter(false);
  }

  private void returnAndRetryAfter(boolean moves) {
    var cluster = new BareTopics(3, new Retention(8 << 20, MINUTE));
    cluster.place(LOBBY, 0);
    Position had = cluster.post(0, LOBBY, "first");
    for (int i = 0; i < 1000; i++) { // More than the budget, as a busy topic has in a minute.
      had = cluster.post(0, LOBBY, padded("old", 10_000));
    }
    var key = new Key("ada", "1");
    String last = padded("last", 10_000);
    var first = (Receipt.Accepted) cluster.nodes.await(cluster.topic(0, LOBBY).publish(key, last));

    if (moves) {
      assertThat(cluster.nodes.await(cluster.startMove(LOBBY, 1))).isTrue();
    }
    cluster.runFor(ofSeconds(1));
    for (int i = 0; i < 50; i++) { // A sixteenth of the budget.
      cluster.post(0, LOBBY, padded("new", 10_000));
    }

    List<String> events = cluster.subscribeAndAwait(2, LOBBY, From.after(had));
    Receipt retry = cluster.nodes.await(cluster.topic(0, LOBBY).publish(key, last));
    assertThat(List.of(events.getFirst(), retry))
        .as("the first event of a subscriber that was one message behind, and a retry's receipt")
        .containsExactly("last", new Receipt.Accepted(first.position(), true));
  }

  /** T40. The old owner is paused in the middle of the copy, and the topic then moves again. */
  @Test
  void keysOutlastACopyThatAPauseBreaks() {
    var cluster = new BareTopics(5, new Retention(128 << 20, MINUTE));
    cluster.place(LOBBY, 0);
    Position start = cluster.post(0, LOBBY, "first");
    var key = new Key("ada", "1");
    var first = (Receipt.Accepted) cluster.nodes.await(cluster.topic(0, LOBBY).publish(key, "hi"));
    for (int i = 0; i < 200; i++) {
      cluster.post(0, LOBBY, padded("old", 33_000));
    }
    var _ = cluster.simulation().network().delay(cluster.nodes.machine(0), ofMillis(50));
    assertThat(cluster.nodes.await(cluster.startMove(LOBBY, 1))).isTrue();
    cluster.post(1, LOBBY, "after");
    cluster.nodes.machine(0).node().pause(ofSeconds(10));
    cluster.runFor(ofSeconds(20));

    assertThat(cluster.subscribeAndAwait(2, LOBBY, From.after(start)).getFirst()).startsWith("Gap");
    var repeat = new Receipt.Accepted(first.position(), true);
    assertThat(cluster.nodes.await(cluster.topic(3, LOBBY).publish(key, "hi"))).isEqualTo(repeat);
    assertThat(cluster.nodes.await(cluster.startMove(LOBBY, 2))).isTrue();
    assertThat(cluster.nodes.await(cluster.topic(3, LOBBY).publish(key, "hi"))).isEqualTo(repeat);
  }

  /** T8. */
  @Test
  void aReaderOfOldMessagesHoldsUpNobodyElseDuringTheCopy() {
    askForTheHeadDuringTheCopy(true);
  }

  @Test
  void control_nobodyReadsOldMessages() {
    askForTheHeadDuringTheCopy(false);
  }

  private void askForTheHeadDuringTheCopy(boolean somebodyReturns) {
    var cluster = new BareTopics(3, new Retention(128 << 20, MINUTE));
    cluster.place(LOBBY, 0);
    Position start = cluster.post(0, LOBBY, "first");
    Position had = start;
    for (int i = 0; i < 2500; i++) { // 80 MB.
      had = cluster.post(0, LOBBY, padded("old", 33_000));
    }
    cluster.simulation().network().delay(cluster.nodes.machine(0), ofMillis(4));
    assertThat(cluster.nodes.await(cluster.startMove(LOBBY, 1))).isTrue();
    cluster.post(1, LOBBY, "after");
    if (somebodyReturns) {
      cluster.subscribe(2, LOBBY, From.after(start));
    }
    cluster.runFor(ofMillis(200));

    List<String> events = cluster.subscribe(2, LOBBY, From.after(had));
    CompletableFuture<Position> head = cluster.topic(2, LOBBY).head();
    cluster.runFor(ofSeconds(10));

    assertThat(List.of(events, !head.isCompletedExceptionally()))
        .as("after 10 s: the events of a subscriber that lacks one message, and if head() worked")
        .containsExactly(List.of("after", "Live"), true);
  }

  @Test
  void whoWaitsLongForTheCopyIsSuspendedAndThenGetsEverything() {
    var cluster = new BareTopics(3, new Retention(128 << 20, MINUTE));
    cluster.place(LOBBY, 0);
    Position start = cluster.post(0, LOBBY, "first");
    for (int i = 0; i < 200; i++) {
      cluster.post(0, LOBBY, padded("old", 33_000));
    }
    cluster.simulation().network().delay(cluster.nodes.machine(0), ofMillis(50));
    assertThat(cluster.nodes.await(cluster.startMove(LOBBY, 1))).isTrue();
    cluster.place(LOBBY, 1); // Or the subscriber may find the name free, and place it elsewhere.

    List<String> events = cluster.subscribe(2, LOBBY, From.after(start));
    cluster.runFor(ofSeconds(4));

    assertThat(events).containsExactly("Suspended");
    cluster.simulation().runUntil(MINUTE, () -> events.contains("Live"));
    assertThat(events).filteredOn("old"::equals).hasSize(200);
  }

  /** T9. The new owner has a smaller budget, and cannot retain one of the messages. */
  @Test
  void aFetchThatWaitsForTheCopyIsAnsweredWhenTheCopyEndsEarly() {
    waitForACopyThatEndsEarly(true);
  }

  @Test
  void control_onlyOneNodeWaits() {
    waitForACopyThatEndsEarly(false);
  }

  private void waitForACopyThatEndsEarly(boolean anotherNodeWaits) {
    var cluster = new BareTopics(1, 4, at -> new Retention(at == 1 ? 4 << 20 : 64 << 20, MINUTE));
    cluster.place(LOBBY, 0);
    Position start = cluster.post(0, LOBBY, "first");
    cluster.post(0, LOBBY, "second");
    Position beforeTheLarge = cluster.post(0, LOBBY, "third");
    cluster.post(0, LOBBY, padded("large", 1_100_000));
    for (int i = 0; i < 60; i++) {
      cluster.post(0, LOBBY, padded("old", 33_000));
    }
    cluster.simulation().network().delay(cluster.nodes.machine(0), ofMillis(20));
    assertThat(cluster.nodes.await(cluster.startMove(LOBBY, 1))).isTrue();
    cluster.post(1, LOBBY, "after");

    List<String> events = cluster.subscribe(2, LOBBY, From.after(start));
    cluster.runFor(ofMillis(200));
    if (anotherNodeWaits) {
      cluster.subscribe(3, LOBBY, From.after(beforeTheLarge));
    }
    cluster.runFor(ofSeconds(30));
    cluster.post(1, LOBBY, "later");
    cluster.runFor(ofSeconds(300));

    assertThat(events).as("the events, five minutes after the move").contains("Live", "later");
  }
}
