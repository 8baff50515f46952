package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An entity refuses requests until it has caught up, and publishes none of those. */
class OverloadTest {
  private static final TopicName LOBBY = TopicName.room("lobby");
  private static final int OWNER = 1;
  private static final String LARGE = "x".repeat(500_000);

  private final TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);
  private final List<Post> accepted = new ArrayList<>();
  private final List<Subscriber> subscribers = new ArrayList<>();

  @BeforeEach
  void subscribe() {
    cluster.place(LOBBY, OWNER);
    for (int machine : List.of(2, 3, 4)) {
      subscribers.add(cluster.subscribe(machine, LOBBY, From.now()));
    }
    submitAtOnce(1, "first");
  }

  @Test
  void anEntityRefusesWhileItIsOverTwoThousandMessagesBehind() {
    List<Receipt> receipts = submitAtOnce(2_040, "word");

    assertThat(receipts.subList(0, 38)).containsOnly(new Receipt.Overloaded());
    assertThat(receipts.subList(40, 2_040)).hasOnlyElementsOfType(Receipt.Accepted.class);
    assertRecoversAndHasPublishedOnlyTheAccepted();
  }

  @Test
  void aTopicRefusesWhileMostOfItsNodesCannotKeepUp() {
    Network.Damage stall = stallTheWayTo(2, 3);

    List<Receipt> receipts = submitLargePostsOneByOne();

    assertThat(receipts.getFirst()).isInstanceOf(Receipt.Accepted.class);
    assertThat(receipts.getLast()).isEqualTo(new Receipt.Overloaded());
    assertThat(submitAtOnce(1, "small")).containsOnly(new Receipt.Overloaded());
    stall.heal();
    assertRecoversAndHasPublishedOnlyTheAccepted();
  }

  /** T1283. */
  @Test
  void retriesArePutOffFurtherTheLongerAnyLimitRefuses() {
    Network.Damage stall = stallTheWayTo(2, 3);
    submitLargePostsOneByOne();

    var receipts = new ArrayList<Receipt>();
    for (int i = 0; i < 300; i++) {
      receipts.addAll(submitAtOnce(1, "small"));
      cluster.simulation().runFor(ofMillis(2));
    }

    assertThat(((Receipt.Overloaded) receipts.getLast()).retryAfterMillis()).isGreaterThan(500);
    stall.heal();
    assertRecoversAndHasPublishedOnlyTheAccepted();
  }

  @Test
  void oneNodeOfThreeThatCannotKeepUpHoldsUpNoPublisher() {
    Network.Damage stall = stallTheWayTo(2);

    assertThat(submitLargePostsOneByOne()).hasOnlyElementsOfType(Receipt.Accepted.class);

    stall.heal();
    assertRecoversAndHasPublishedOnlyTheAccepted();
  }

  @Test
  void aPublisherThatFillsTheWayToTheOwnerIsRefusedAndNotHeldBack() {
    SimulatedNode publisher = cluster.machine(0).node();
    TopicName other = TopicName.room("other");
    cluster.place(other, OWNER);
    cluster.post(0, other, "hello");
    cluster
        .simulation()
        .network()
        .cutOneWay(List.of(cluster.machine(0)), List.of(cluster.machine(OWNER)));

    var receipts =
        IntStream.range(0, 20)
            .mapToObj(_ -> cluster.submit(publisher, other, null, LARGE))
            .toList();
    cluster.simulation().runFor(ofMillis(200));

    assertThat(receipts.getFirst()).isNotDone();
    assertThat(receipts.getLast()).isCompletedWithValue(new Receipt.Overloaded());
  }

  @Test
  void burstsAreNotRefused() {
    for (int i = 0; i < 3; i++) {
      assertThat(submitAtOnce(1_000, "word")).hasOnlyElementsOfType(Receipt.Accepted.class);
    }
  }

  private Network.Damage stallTheWayTo(int... machines) {
    List<Machine> slow = IntStream.of(machines).mapToObj(cluster::machine).toList();
    return cluster.simulation().network().cutOneWay(List.of(cluster.machine(OWNER)), slow);
  }

  /** Slowly enough for a healthy connection to carry each before the next. */
  private List<Receipt> submitLargePostsOneByOne() {
    var receipts = new ArrayList<Receipt>();
    for (int i = 0; i < 10; i++) {
      receipts.addAll(submitAtOnce(1, LARGE));
      cluster.simulation().runFor(ofMillis(100));
    }
    return receipts;
  }

  /** All are in the entity's mailbox before it takes the first. */
  private List<Receipt> submitAtOnce(int count, String text) {
    var receipts = new ArrayList<CompletableFuture<Receipt>>();
    cluster.nodes.run(
        OWNER, _ -> IntStream.range(0, count).forEach(_ -> receipts.add(submit(text))));
    return receipts.stream().map(cluster::await).toList();
  }

  private CompletableFuture<Receipt> submit(String text) {
    SimulatedNode node = cluster.machine(OWNER).node();
    Publications publications = cluster.publications(LOBBY);
    Attempt attempt = publications.begin(node, this, null, text);
    return TopicsNode.of(node)
        .entityTopic(LOBBY)
        .submit(null, ticket -> new Room.Say(attempt.post, ticket))
        .thenApply(
            receipt -> {
              publications.onReceipt(attempt, receipt);
              if (receipt instanceof Receipt.Accepted) {
                accepted.add(attempt.post);
              }
              return receipt;
            });
  }

  private void assertRecoversAndHasPublishedOnlyTheAccepted() {
    cluster.simulation().runFor(ofSeconds(2));
    cluster.awaitRest();
    assertThat(submitAtOnce(1, "later")).hasOnlyElementsOfType(Receipt.Accepted.class);
    cluster.awaitRest();
    for (Subscriber subscriber : subscribers) {
      assertThat(subscriber.events())
          .filteredOn(Event.Published.class::isInstance)
          .extracting("message")
          .containsExactlyInAnyOrderElementsOf(accepted);
    }
  }
}
