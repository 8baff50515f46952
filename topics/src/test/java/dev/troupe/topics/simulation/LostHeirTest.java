package dev.troupe.topics.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * T38. A drain finds another next owner for an idle topic, if the first goes before it has the
 * name.
 */
class LostHeirTest {
  private static final int OWNER = 1;

  private final TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);
  private final Map<TopicName, Position> had = new LinkedHashMap<>();

  @BeforeEach
  void publishAndPassivate() {
    for (int i = 0; i < 30; i++) {
      TopicName cart = TopicName.cart("cart" + i);
      cluster.place(cart, OWNER);
      had.put(cart, cluster.post(0, cart, "one"));
      cluster.post(0, cart, "two");
    }
    cluster.simulation().runFor(ofSeconds(5));
  }

  @Test
  void theHeirBeginsToDrainWhileItsSummonsIsOnItsWay() {
    CompletableFuture<?> first = drainUntilALogIsSealed();
    cluster.await(cluster.nodes.node(2).drain());
    cluster.machine(2).kill();

    expectNoLossAfter(first);
  }

  @Test
  void theHeirIsKilledWhileItsSummonsIsOnItsWay() {
    CompletableFuture<?> drain = drainUntilALogIsSealed();
    cluster.machine(2).kill();

    expectNoLossAfter(drain);
  }

  @Test
  void theHeirFallsSilentWhileItsSummonsIsOnItsWay() {
    CompletableFuture<?> drain = drainUntilALogIsSealed();
    cluster.machine(2).node().pause(ofSeconds(30));

    expectNoLossAfter(drain);
  }

  private CompletableFuture<?> drainUntilALogIsSealed() {
    CompletableFuture<?> drain = cluster.nodes.node(OWNER).drain();
    TopicsNode owner = TopicsNode.of(cluster.machine(OWNER).node());
    cluster.simulation().runUntil(ofSeconds(5), () -> owner.service.counts().sealed() > 0);
    return drain;
  }

  private void expectNoLossAfter(CompletableFuture<?> drain) {
    cluster.await(drain);
    cluster.machine(OWNER).kill();

    had.forEach(
        (cart, position) -> {
          assertThat(cluster.subscribe(0, cart, From.after(position)).transcript())
              .as("%s", cart)
              .containsExactly("two", "Live");
          assertThat(cluster.entityStarts(cart)).as("the starts of %s", cart).isOne();
        });
  }
}
