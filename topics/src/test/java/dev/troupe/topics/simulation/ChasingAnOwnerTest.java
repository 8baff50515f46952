package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.resource.Resources;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.topics.From;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** O5. The subscriber's node is slow to find an owner, and the topic keeps moving meanwhile. */
class ChasingAnOwnerTest {
  private static final Duration SLOW_SEARCH = ofSeconds(2);

  private final BareTopics cluster = new BareTopics(1, 6, _ -> TopicCluster.AMPLE, this::namesOf);
  private Duration searchTakes = Duration.ZERO;

  @Test
  void aSubscriberKeepsUpWithATopicThatMovesMoreOftenThanItsNodeCanSearch() {
    keepsUpWithAMoveEvery(ofMillis(1500));
  }

  @Test
  void control_theTopicStaysForLongerThanASearchTakes() {
    keepsUpWithAMoveEvery(ofSeconds(3));
  }

  @Test
  void soDoesOneThatComesWhileItIsMoving() {
    cluster.place("lobby", 0);
    cluster.subscribeAndAwait(0, "lobby", From.now());
    cluster.runFor(ofSeconds(15));
    searchTakes = SLOW_SEARCH;
    List<String> transcript = cluster.subscribe(1, "lobby", From.now());

    for (int move = 0; move < 10; move++) {
      assertThat(cluster.nodes.await(cluster.startMove("lobby", 2 + move % 3))).isTrue();
      cluster.runFor(ofMillis(450));
    }

    assertThat(transcript).contains("Live");
  }

  private void keepsUpWithAMoveEvery(Duration stay) {
    cluster.place("lobby", 0);
    List<String> transcript = cluster.subscribeAndAwait(1, "lobby", From.now());
    cluster.runFor(ofSeconds(15));
    searchTakes = SLOW_SEARCH;

    for (int move = 0; move < 10; move++) {
      int nextOwner = 2 + move % 4;
      assertThat(cluster.nodes.await(cluster.startMove("lobby", nextOwner))).isTrue();
      if (move == 1) {
        var _ = cluster.topic(nextOwner, "lobby").publish("hello");
      }
      cluster.runFor(stay);
    }

    assertThat(transcript).contains("hello");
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
                      searchTakes,
                      () -> found.thenAccept(owner -> later.complete((Optional<?>) owner)));
              return later;
            });
  }
}
