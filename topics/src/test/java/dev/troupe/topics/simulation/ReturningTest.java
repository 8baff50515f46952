package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Retention;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Whoever returns with a position gets what it missed, or a gap, and never wrong messages. */
class ReturningTest {
  private static final TopicName LOBBY = TopicName.room("lobby");
  private static final TopicName OTHER = TopicName.room("other");
  private static final Retention ONE_MEBIBYTE = new Retention(1 << 20, ofSeconds(60));

  private final TopicCluster cluster = TopicCluster.start(1, 3, ONE_MEBIBYTE);

  @Test
  void aSubscriberReturnsOnAnyNodeAndGetsWhatItMissed() {
    Position had = cluster.post(0, LOBBY, "one");
    cluster.post(0, LOBBY, "two", "three");

    assertThat(cluster.subscribe(2, LOBBY, From.after(had)).transcript())
        .containsExactly("two", "three", "Live");
  }

  @Test
  void aReaderGainsOnATopicThatPublishesMegabytesASecond() {
    TopicCluster ample = TopicCluster.start(1, 3, TopicCluster.AMPLE);
    String[] burst = Collections.nCopies(10, "x".repeat(4_000)).toArray(String[]::new);
    ample.place(LOBBY, 0);
    ample.forward(2, LOBBY);
    Position had = ample.post(0, LOBBY, "one");
    for (int round = 0; round < 30; round++) {
      ample.post(0, LOBBY, burst);
      // All at once they would congest the only subscribing node's stream, and be refused.
      ample.simulation().runFor(ofMillis(1));
    }
    ample.simulation().network().delay(ample.machine(2), ofMillis(10));

    Subscriber behind = ample.addReader(ample.machine(2).node(), LOBBY, From.after(had));
    for (int round = 0; round < 200 && !behind.isLive(); round++) {
      ample.post(0, LOBBY, burst);
      ample.simulation().runFor(ofMillis(10));
    }

    assertThat(behind.isLive()).isTrue();
  }

  @Test
  void whatIsOlderThanTheAgeOfRetentionIsAGap() {
    cluster.subscribe(1, LOBBY, From.now());
    Position had = cluster.post(0, LOBBY, "one");
    cluster.post(0, LOBBY, "too old");
    cluster.simulation().runFor(ofSeconds(30));
    cluster.post(0, LOBBY, "recent");
    cluster.simulation().runFor(ofSeconds(40));

    assertThat(cluster.subscribe(2, LOBBY, From.after(had)).transcript())
        .containsExactly("Gap EVICTED", "recent", "Live");
  }

  @Test
  void aHeavyTopicEvictsItsOwnMessagesAndNotThoseOfOthers() {
    cluster.place(LOBBY, 0);
    cluster.place(OTHER, 0);
    Position inLobby = cluster.post(0, LOBBY, "one");
    cluster.post(0, LOBBY, "two");
    Position inOther = cluster.post(0, OTHER, "first");
    for (int post = 0; post < 500; post++) {
      cluster.post(0, OTHER, "x".repeat(10_000));
    }

    assertThat(cluster.subscribe(1, LOBBY, From.after(inLobby)).transcript())
        .containsExactly("two", "Live");
    assertThat(cluster.subscribe(1, OTHER, From.after(inOther)).transcript())
        .startsWith("Gap EVICTED")
        .hasSizeBetween(10, 107);
  }

  @Test
  void aPositionPastTheHeadIsAGap() {
    Position head = cluster.post(0, LOBBY, "one");

    assertThat(cluster.subscribe(2, LOBBY, From.after(new Position(head.epoch(), 2))).transcript())
        .containsExactly("Gap INVALID_POSITION", "one", "Live");
  }

  @Test
  void aPositionFromAnotherTopicIsAGap() {
    Position foreign = cluster.post(0, OTHER, "elsewhere");
    cluster.post(0, LOBBY, "one", "two");

    assertThat(cluster.subscribe(2, LOBBY, From.after(foreign)).transcript())
        .containsExactly("Gap NEW_EPOCH", "one", "two", "Live");
  }

  @Test
  void noPositionRevealsWhatWasSaidBeforeTheSubscriberJoined() {
    Position early = cluster.post(0, LOBBY, "secret");
    cluster.post(0, LOBBY, "another secret");
    Position joinedAt = cluster.await(cluster.topic(1, LOBBY).head());
    cluster.post(0, LOBBY, "welcome");

    for (Position claimed :
        new Position[] {early, new Position(7, 0), new Position(early.epoch(), 99)}) {
      assertThat(cluster.subscribe(2, LOBBY, From.after(claimed).notBefore(joinedAt)).transcript())
          .filteredOn(line -> !line.startsWith("Gap"))
          .containsExactly("welcome", "Live");
    }
  }

  @Test
  void nothingIsKeptOfATopicThatNobodyUses() {
    DirectSubscriber ada = cluster.subscribe(1, TopicName.cart("mine"), From.now());
    Subscriber bob = cluster.subscribe(2, TopicName.news("today"), From.now());
    cluster.post(0, TopicName.cart("mine"), "one");
    cluster.post(0, TopicName.news("today"), "one");

    ada.cancel();
    bob.kill();

    cluster.simulation().runUntilPasses(ofSeconds(150), cluster::checkNothingIsLeft);
  }
}
