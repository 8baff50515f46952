package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.data.Percentage.withPercentage;

import dev.troupe.process.Script;
import dev.troupe.topics.Feed;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.Update;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A subscriber gets every message once and in order, or a gap, whatever happens to the owner. */
class SubscribingTest {
  private static final TopicName LOBBY = TopicName.room("lobby");
  private static final TopicName NEWS = TopicName.news("today");

  private final TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);

  @Test
  void anybodyPublishesToAPlainTopicAndAnybodySubscribes() {
    cluster.post(0, NEWS, "before");
    Subscriber ada = cluster.subscribe(1, NEWS, From.now());
    Subscriber bob = cluster.subscribe(2, NEWS, From.now());

    cluster.post(3, NEWS, "one", "two");
    cluster.awaitRest();

    assertThat(ada.transcript()).containsExactly("Live", "one", "two");
    assertThat(bob.events()).isEqualTo(ada.events());
  }

  @Test
  void aCutSuspendsWithinFiveSecondsAndItsHealBringsWhatWasMissed() {
    cluster.place(LOBBY, 1);
    Subscriber ada = cluster.subscribe(2, LOBBY, From.now());

    var cut = cluster.simulation().network().isolate(cluster.machine(2));
    cluster.simulation().runUntil(ofSeconds(5), () -> !ada.isLive());
    cluster.post(1, LOBBY, "one", "two");
    cluster.simulation().runFor(ofSeconds(30));
    cut.heal();
    cluster.awaitRest();

    assertThat(ada.transcript()).containsExactly("Live", "Suspended", "one", "two", "Live");
  }

  @Test
  void theDeathOfTheOwnerIsOneGapAndThenAllThatFollows() {
    cluster.place(LOBBY, 1);
    Subscriber ada = cluster.subscribe(2, LOBBY, From.now());
    cluster.post(0, LOBBY, "one");
    cluster.awaitRest();

    cluster.machine(1).crash();
    cluster.simulation().runUntil(ofSeconds(5), () -> ada.transcript().contains("Suspended"));
    cluster.awaitRest();
    cluster.post(0, LOBBY, "two");
    cluster.awaitRest();

    assertThat(ada.transcript())
        .containsExactly("Live", "one", "Suspended", "Gap NEW_EPOCH", "Live", "two");
  }

  @Test
  void aSubscriberOnACutOffOwnerIsSuspendedToo() {
    cluster.place(LOBBY, 1);
    Subscriber ada = cluster.subscribe(1, LOBBY, From.now());

    cluster.simulation().network().isolate(cluster.machine(1));

    cluster.simulation().runUntil(ofSeconds(5), () -> !ada.isLive());
    assertThatThrownBy(() -> cluster.await(cluster.topic(1, LOBBY).head()))
        .hasCauseInstanceOf(TopicUnavailableException.class);
  }

  @Test
  void aReaderThatLosesItsForwarderFetchesWhatItMissed() {
    Forwarder first = cluster.forward(1, LOBBY);
    Subscriber ada = cluster.read(2, LOBBY, From.now());

    first.kill();
    cluster.simulation().runUntil(ofSeconds(5), () -> !ada.isLive());
    cluster.post(0, LOBBY, "one", "two");
    cluster.forward(3, LOBBY);
    cluster.awaitRest();

    assertThat(ada.transcript()).containsExactly("Live", "Suspended", "one", "two", "Live");
  }

  @Test
  void aReaderThatSharesAnothersPageStillGetsWhatWasPublishedAfterThatLeft() {
    cluster.place(LOBBY, 1);
    cluster.forward(3, LOBBY);
    Position start = cluster.subscribe(2, LOBBY, From.now()).position();
    Position first = cluster.post(0, LOBBY, "one");
    cluster.post(0, LOBBY, "two");
    cluster.awaitRest();

    var slow =
        cluster
            .simulation()
            .network()
            .cutOneWay(List.of(cluster.machine(1)), List.of(cluster.machine(2)));
    cluster.addReader(cluster.machine(2).node(), LOBBY, From.after(start));
    cluster.simulation().runFor(ofMillis(100));
    cluster.post(0, LOBBY, "three");
    Subscriber late = cluster.addReader(cluster.machine(2).node(), LOBBY, From.after(first));
    cluster.simulation().runFor(ofMillis(100));
    slow.heal();
    cluster.awaitRest();

    assertThat(late.transcript()).containsExactly("two", "three", "Live");
  }

  @Test
  void requestsToRepeatTheHeadShareAnAnswerThatIsStillUnread() {
    var updates = new ArrayList<Update<Post>>();
    TopicsNode node = TopicsNode.of(cluster.machine(2).node());
    Script<Update<Post>> forwarder =
        self -> {
          Feed feed = node.topic(LOBBY).feed(self.pid(), update -> update);
          for (int round = 0; round < 3; round++) {
            updates.add(self.receive(ofSeconds(5)).orElseThrow());
            self.receive(ofMillis(100)).ifPresent(updates::add);
            IntStream.range(0, 4).forEach(_ -> feed.repeatHead());
          }
        };

    cluster.await(node.processes().whenDown(node.processes().spawn(forwarder)));

    assertThat(updates).hasSize(3).hasOnlyElementsOfType(Update.Head.class);
  }

  @Test
  void aSlowSubscriberWithASmallMailboxGetsAllAndHoldsUpNobody() {
    Subscriber slow =
        cluster.addSubscriber(cluster.machine(2).node(), LOBBY, From.now(), ofMillis(20));
    Subscriber quick = cluster.subscribe(2, LOBBY, From.now());

    cluster.post(0, LOBBY, Collections.nCopies(500, "word").toArray(String[]::new));
    cluster.simulation().runUntil(ofSeconds(1), () -> quick.position().offset() == 500);
    cluster.awaitRest();

    assertThat(slow.transcript()).filteredOn("word"::equals).hasSize(500);
  }

  @Test
  void theOwnersTrafficFollowsTheNodesAndNotTheSubscribers() {
    cluster.place(LOBBY, 1);
    cluster.subscribe(2, LOBBY, From.now());
    long forOne = bytesSentByTheOwnerForALargePost();
    IntStream.range(0, 2_000)
        .forEach(
            _ -> cluster.addSubscriber(cluster.machine(2).node(), LOBBY, From.now(), ofMillis(0)));
    cluster.awaitRest();

    assertThat(bytesSentByTheOwnerForALargePost()).isCloseTo(forOne, withPercentage(20));
    assertThat(cluster.await(cluster.topic(3, LOBBY).subscribers(0)).total()).isEqualTo(2_001);
  }

  @Test
  void subscribersDoNotStartTheEntity() {
    cluster.subscribe(2, LOBBY, From.now());
    cluster.await(cluster.topic(3, LOBBY).head());
    cluster.await(cluster.topic(4, LOBBY).subscribers(10));
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(cluster.entityStarts(LOBBY)).isZero();
  }

  private long bytesSentByTheOwnerForALargePost() {
    long before = cluster.machine(1).node().bytesSent();
    cluster.post(1, LOBBY, "x".repeat(100_000));
    cluster.awaitRest();
    return cluster.machine(1).node().bytesSent() - before;
  }
}
