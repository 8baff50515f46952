package dev.troupe.topics.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Receipts, keys and overload. */
class PublishingTest {
  private static final TopicName LOBBY = TopicName.room("lobby");
  private static final Key KEY = new Key("ada", "1");

  private final TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);

  @Test
  void aRetryIsPublishedOnceEvenFromAnotherNodeAndAfterAMove() {
    cluster.place(LOBBY, 1);
    Subscriber bob = cluster.subscribe(2, LOBBY, From.now());
    Position first = ((Receipt.Accepted) cluster.post(0, LOBBY, KEY, "hello")).position();

    cluster.move(LOBBY, 3);

    assertThat(cluster.post(4, LOBBY, KEY, "hello")).isEqualTo(new Receipt.Accepted(first, true));
    cluster.awaitRest();
    assertThat(bob.transcript()).containsExactly("Live", "hello");
  }

  @Test
  void nobodyCanUseUpAnothersKey() {
    cluster.post(0, LOBBY, new Key("ad", "a1"), "from another");
    cluster.post(0, LOBBY, new Key("bob", "1"), "from bob");

    assertThat(((Receipt.Accepted) cluster.post(0, LOBBY, KEY, "from ada")).repeat()).isFalse();
  }

  @Test
  void aRepeatInANewEpochCarriesItsKeySoThatReceiversCanDropIt() {
    cluster.place(LOBBY, 1);
    Subscriber bob = cluster.subscribe(2, LOBBY, From.now());
    cluster.post(0, LOBBY, KEY, "hello");
    cluster.awaitRest();

    cluster.machine(1).crash();
    cluster.simulation().runFor(ofSeconds(10));
    cluster.post(0, LOBBY, KEY, "hello");
    cluster.awaitRest();

    assertThat(bob.events())
        .filteredOn(Event.Published.class::isInstance)
        .extracting("key")
        .containsExactly(KEY, KEY);
  }

  @Test
  void anEntityMayReject() {
    assertThat(cluster.post(0, LOBBY, KEY, Room.FORBIDDEN))
        .isEqualTo(new Receipt.Rejected(Room.FORBIDDEN));
    assertThat(((Receipt.Accepted) cluster.post(0, LOBBY, KEY, "polite")).repeat()).isFalse();
  }

  /** W34. */
  @Test
  void aRetryOfWhatHasBeenPublishedIsAcceptedThoughTheEntityWouldNowRejectIt() {
    var first = (Receipt.Accepted) cluster.post(0, LOBBY, KEY, "polite");

    assertThat(cluster.post(0, LOBBY, KEY, Room.FORBIDDEN))
        .isEqualTo(new Receipt.Accepted(first.position(), true));
  }

  @Test
  void aRequestToAnOwnerThatHasStoppedAnsweringIsUnconfirmed() {
    cluster.place(LOBBY, 1);
    cluster.post(0, LOBBY, "one");

    cluster.machine(1).crash();

    assertThat(cluster.post(0, LOBBY, KEY, "two")).isEqualTo(new Receipt.Unconfirmed());
  }

  @Test
  void aNodeWithTooManyRequestsUnderWayRefusesAtOnceAndRecovers() {
    cluster.place(LOBBY, 0);
    var lobby = TopicsNode.of(cluster.machine(0).node()).entityTopic(LOBBY);
    var post = new Post(LOBBY.toString(), 0, Room.FORBIDDEN);
    var receipts = new ArrayList<CompletableFuture<Receipt>>();

    cluster.nodes.run(
        0,
        _ ->
            IntStream.range(0, 20_000)
                .forEach(
                    _ -> receipts.add(lobby.submit(null, ticket -> new Room.Say(post, ticket)))));

    assertThat(cluster.await(receipts.getLast())).isEqualTo(new Receipt.Overloaded());
    assertThat(cluster.await(receipts.getFirst())).isInstanceOf(Receipt.Rejected.class);
    cluster.simulation().runFor(ofSeconds(1));
    assertThat(receipts).allMatch(CompletableFuture::isDone);
    cluster.post(0, LOBBY, "later");
  }

  @Test
  void anEntityWithALongBacklogRefusesUntilItHasCaughtUp() {
    cluster.place(LOBBY, 0);
    cluster.post(0, LOBBY, "first");

    List<Receipt> receipts = submitAtOnce(2011).stream().map(cluster::await).toList();

    assertThat(receipts.subList(0, 10)).containsOnly(new Receipt.Overloaded());
    assertThat(receipts.subList(10, 2011)).hasOnlyElementsOfType(Receipt.Accepted.class);
  }

  /** All are in the lobby's mailbox before it handles the first. */
  private List<CompletableFuture<Receipt>> submitAtOnce(int count) {
    var node = cluster.machine(0).node();
    var lobby = TopicsNode.of(node).entityTopic(LOBBY);
    var receipts = new ArrayList<CompletableFuture<Receipt>>();
    cluster.nodes.run(
        0,
        _ -> {
          for (int i = 0; i < count; i++) {
            Post post = cluster.publications(LOBBY).begin(node, node, null, "post " + i).post;
            receipts.add(lobby.submit(null, ticket -> new Room.Say(post, ticket)));
          }
        });
    return receipts;
  }
}
