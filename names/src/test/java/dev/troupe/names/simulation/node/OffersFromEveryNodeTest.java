package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.process.MailboxLimit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N124. The receiver's own node fills its mailbox while all others have fresh credit for it. */
class OffersFromEveryNodeTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 9})
  void theyDoNotOverflowIt(int nodes) {
    var options = KeepAliveOptions.DEFAULT.withMailbox(new MailboxLimit(48, 1 << 20));
    SimulatedCluster cluster =
        SimulatedCluster.start(
            1,
            nodes,
            node ->
                node.names()
                    .<Integer>keepAlive(
                        "clerk",
                        _ -> (self, millis) -> self.processes().sleep(ofMillis(millis)),
                        options));
    Kept<Integer> clerk = cluster.node(0).kept("clerk", "main");
    var down = cluster.node(0).processes().whenDown(cluster.await(clerk.start(Placement.on("n0"))));
    // Nodes that were refused ask again now and then, so the rounds try each moment.
    for (int pause = 0; pause < 600; pause += 50) {
      long full = cluster.simulation().now();
      fillFromEveryNode(cluster, clerk, nodes);
      cluster
          .simulation()
          .runFor(ofMillis(1000 + pause).minusNanos(cluster.simulation().now() - full));
      fillFromEveryNode(cluster, clerk, nodes);
      cluster.simulation().runFor(ofSeconds(3));
    }

    assertThat(down).isNotDone();
  }

  /** The clerk is busy for a second. Its own node offers first. */
  private static void fillFromEveryNode(SimulatedCluster cluster, Kept<Integer> clerk, int nodes) {
    cluster.await(clerk.sendTracked(1000));
    cluster.simulation().runFor(ofMillis(1));
    for (int node = 0; node < nodes; node++) {
      Kept<Integer> same = cluster.node(node).kept("clerk", "main");
      cluster.run(
          node,
          _ -> {
            for (int count = 0; count < 100 && same.offer(0); count++) {}
          });
    }
  }
}
