package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.resource.Resources;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.topics.From;
import dev.troupe.topics.Subscribers;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * T15. "The list is whole, or says that it may not be." The subscriber's node takes long to find
 * the new owner, as it does when tens of thousands of relays stand in line during a drain.
 */
class ListingAfterAMoveTest {
  private final BareTopics cluster = new BareTopics(1, 4, _ -> TopicCluster.AMPLE, this::namesOf);
  private Duration timeInLine = Duration.ZERO;

  @Test
  void aSubscriberWhoseNodeHasYetToAttachAgainIsNotLeftOutOfACompleteList() {
    listAfter(ofSeconds(6));
  }

  @Test
  void control_soonAfterTheMove() {
    listAfter(ofSeconds(3));
  }

  @Test
  void norIsOneWhoseNodeTakesLongerThanALookUpMay() {
    // A topic that nobody used would give up its name meanwhile.
    cluster
        .simulation()
        .after(
            ofSeconds(60),
            () -> {
              var _ = cluster.topic(3, "lobby").publish("hello");
            });
    listAfter(ofSeconds(80), ofSeconds(100));
  }

  @Test
  void norIsOneWhoseNodeTakesThatLongToFindANewEpoch() {
    cluster.place("lobby", 0);
    cluster.subscribeAndAwait(1, "lobby", From.now());
    cluster.subscribeAndAwait(2, "lobby", From.now());
    timeInLine = ofSeconds(120);

    cluster.nodes.machine(0).kill();
    cluster.runFor(ofSeconds(6));
    cluster.nodes.machine(0).start();
    cluster.runFor(ofSeconds(90));

    assertThat(list()).isEqualTo(new Subscribers(2, List.of(), true));
  }

  /** As when it is the subscriber that has moved. Its old node stands in for it for 2 s. */
  @Test
  void norIsOneWhoseNodeHasYetToFindAnOwnerOfLongStanding() {
    cluster.place("lobby", 0);
    cluster.subscribeAndAwait(2, "lobby", From.now());
    cluster.runFor(ofSeconds(80));
    timeInLine = ofSeconds(8);

    cluster.subscribe(1, "lobby", From.now());
    cluster.runFor(ofSeconds(1));

    assertThat(list()).isEqualTo(new Subscribers(2, List.of(), true));
  }

  @Test
  void aNodeThatHasFoundItsOwnersIsNotAskedAboutOtherTopics() {
    cluster.place("lobby", 0);
    cluster.place("other", 0);
    cluster.subscribeAndAwait(2, "lobby", From.now());
    timeInLine = ofSeconds(8);
    cluster.subscribeAndAwait(1, "other", From.now());
    cluster.runFor(ofSeconds(80));

    cluster.nodes.machine(1).node().pause(ofSeconds(1));
    var listing = cluster.topic(3, "lobby").subscribers(10);
    cluster.runFor(ofMillis(500));

    assertThat(listing).isCompletedWithValue(new Subscribers(1, List.of(), true));
  }

  private Subscribers list() {
    return cluster.nodes.await(cluster.topic(3, "lobby").subscribers(10));
  }

  private void listAfter(Duration wait) {
    listAfter(wait, ofSeconds(8));
  }

  private void listAfter(Duration wait, Duration inLine) {
    cluster.place("lobby", 0);
    cluster.subscribeAndAwait(1, "lobby", From.now());
    cluster.runFor(ofSeconds(15));
    timeInLine = inLine;

    assertThat(cluster.nodes.await(cluster.startMove("lobby", 2))).isTrue();
    cluster.runFor(wait);

    Subscribers list = cluster.nodes.await(cluster.topic(3, "lobby").subscribers(10));
    assertThat(list).matches(it -> it.total() == 1 || !it.complete(), "whole, or not complete");
  }

  private Resources namesOf(WholeNode node) {
    Resources real = node.resources();
    if (node.simulated().machine().index() != 1) {
      return real;
    }
    return (Resources)
        Proxy.newProxyInstance(
            Resources.class.getClassLoader(),
            new Class<?>[] {Resources.class},
            (_, method, arguments) -> {
              Object result = method.invoke(real, arguments);
              if (!(result instanceof CompletableFuture<?> found)) {
                return result;
              }
              var later = new CompletableFuture<Optional<?>>();
              cluster
                  .simulation()
                  .after(
                      timeInLine,
                      () -> found.thenAccept(owner -> later.complete((Optional<?>) owner)));
              return later;
            });
  }
}
