package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.From;
import dev.troupe.topics.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request from a node that subscribes goes to the topic's owner without a look-up. */
class EntrustedRequestsTest {
  private static final TopicName LOBBY = TopicName.room("lobby");
  private static final TopicName CART = new TopicName(TopicName.Kind.CART, "ada");

  @Test
  void itWaitsForNoThreadOfTheNames() {
    TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);
    cluster.place(LOBBY, 1);
    cluster.subscribe(2, LOBBY, From.now());
    cluster.simulation().nodes().forEach(node -> node.holdUp("names", ofMillis(500)));

    CompletableFuture<Receipt> receipt = submit(cluster, LOBBY, "hello");
    cluster.simulation().runFor(ofMillis(100));

    assertThat(receipt).isCompletedWithValueMatching(Receipt.Accepted.class::isInstance);
  }

  @Test
  void oneThatIsReturnedStartsItsEntityAndIsNotOvertaken() {
    TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);
    cluster.place(CART, 1);
    Subscriber bob = cluster.subscribe(2, CART, From.now());
    cluster.simulation().runFor(TopicsNode.IDLE_TIMEOUT.multipliedBy(10));

    cluster.post(2, CART, "one", "two", "three");
    cluster.awaitRest();

    assertThat(bob.transcript()).containsExactly("Live", "one", "two", "three");
    assertThat(cluster.entityStarts(CART)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 500, 1000, 2000, 3000, 5000, 8000})
  void aMoveAtAnyMomentLosesAndReordersNothing(int micros) {
    TopicCluster cluster = TopicCluster.start(micros, 5, TopicCluster.AMPLE);
    cluster.place(LOBBY, 1);
    Subscriber bob = cluster.subscribe(2, LOBBY, From.now());
    var _ = cluster.startMove(LOBBY, 3);
    List<String> expected = new ArrayList<>(List.of("Live"));

    for (int post = 0; post < 12; post++) {
      cluster.simulation().runFor(ofNanos(post % 3 == 0 ? 1000L * micros : 0));
      expected.add("post " + post);
      var _ = submit(cluster, LOBBY, expected.getLast());
    }
    cluster.simulation().runFor(ofSeconds(1));
    cluster.awaitRest();

    assertThat(bob.transcript()).isEqualTo(expected);
  }

  @Test
  void oneThatIsReturnedDuringASecondMoveIsNotOvertaken() {
    TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);
    cluster.place(LOBBY, 1);
    cluster.subscribe(2, LOBBY, From.now());
    cluster.simulation().runFor(ofSeconds(2));
    Subscriber bob = cluster.subscribe(0, LOBBY, From.now());
    var network = cluster.simulation().network();
    var cut = network.cutOneWay(List.of(cluster.machine(1)), List.of(cluster.machine(2)));
    cluster.move(LOBBY, 3);

    var _ = submit(cluster, LOBBY, "one");
    var _ = submit(cluster, LOBBY, "two");
    cluster.simulation().runFor(ofMillis(1200));
    CompletableFuture<Boolean> moved = cluster.startMove(LOBBY, 4);
    cluster.simulation().runFor(ofMillis(500));
    cut.heal();
    cluster.simulation().runFor(ofSeconds(2));

    assertThat(moved).isCompletedWithValue(true);
    assertThat(bob.transcript()).containsExactly("Live", "one", "two");
  }

  @Test
  void oneThatMayHaveArrivedIsNotSentAgainAndHoldsUpNoLaterOne() {
    TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);
    cluster.place(LOBBY, 1);
    Subscriber bob = cluster.subscribe(2, LOBBY, From.now());
    cluster.machine(1).crash();

    CompletableFuture<Receipt> first = submit(cluster, LOBBY, "one");
    var _ = submit(cluster, LOBBY, "two");
    cluster.simulation().runFor(ofSeconds(15));
    cluster.post(2, LOBBY, "three");
    cluster.awaitRest();

    assertThat(first).isCompletedWithValue(new Receipt.Unconfirmed());
    assertThat(bob.transcript()).doesNotContain("one").endsWith("three");
  }

  private static CompletableFuture<Receipt> submit(
      TopicCluster cluster, TopicName topic, String text) {
    return cluster.submit(cluster.machine(2).node(), topic, null, text);
  }
}
