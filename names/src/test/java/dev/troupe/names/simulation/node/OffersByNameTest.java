package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.process.Behavior;
import dev.troupe.process.MailboxLimit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Offers to a slow kept process with a small mailbox. */
class OffersByNameTest {
  private static final int NODES = 7;
  private static final int OFFERS = 150;
  private static final KeepAliveOptions SMALL =
      KeepAliveOptions.DEFAULT.withMailbox(new MailboxLimit(4 * NODES, 1 << 20));

  private int handled;
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, NODES, node -> node.names().keepAlive("slow", _ -> slow(), SMALL));

  @Test
  void fromAllNodesTheyAreAllHandledThroughItsStartAndItsMoves() {
    List<? extends CompletableFuture<?>> senders =
        IntStream.range(0, NODES).mapToObj(this::offerFrom).toList();

    for (String node : List.of("n1", "n2", "n3")) {
      cluster.simulation().runFor(ofMillis(100));
      cluster.await(slow(0).moveTo(node));
    }
    assertThat(handled).as("handled before the last move").isLessThan(NODES * OFFERS);
    senders.forEach(cluster::await);
    cluster.simulation().runFor(ofSeconds(2));

    assertThat(handled).isEqualTo(NODES * OFFERS);
  }

  @Test
  void thoseWithoutPatienceAreNotRefusedMerelyBecauseItHasToStart() {
    cluster.run(0, _ -> assertThat(List.of(slow(0).offer(1), slow(0).offer(2))).containsOnly(true));
  }

  private CompletableFuture<?> offerFrom(int node) {
    return cluster.spawn(
        node,
        _ -> {
          for (int number = 0; number < OFFERS; number++) {
            assertThat(slow(node).offer(number, ofSeconds(20))).isTrue();
          }
        });
  }

  private Kept<Integer> slow(int seenFrom) {
    return cluster.node(seenFrom).kept("slow", "a");
  }

  private Behavior<Integer> slow() {
    return (self, _) -> {
      self.processes().sleep(ofMillis(2));
      handled++;
    };
  }
}
