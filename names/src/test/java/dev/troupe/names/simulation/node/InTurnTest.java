package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.process.Pid;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InTurnTest {
  private static final int NODES = 9;

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          NODES,
          node ->
              node.names()
                  .<Object>keepAlive(
                      "clerk",
                      _ -> (_, _) -> {},
                      KeepAliveOptions.DEFAULT.withPlacement(Placement.IN_TURN)));

  @Test
  void numberedProcessesThatManyNodesStartAtOnceAreSpreadEvenly() {
    cluster.simulation().runFor(ofSeconds(1));

    var starts = IntStream.range(0, 20).mapToObj(id -> start(id % 4, "" + id)).toList();

    var byNode = starts.stream().map(cluster::await).collect(groupingBy(Pid::node, counting()));
    assertThat(byNode.values()).hasSize(NODES).containsOnly(2L, 3L);
  }

  @Test
  void oneWhoseIdIsNoNumberStartsToo() {
    assertThat(cluster.await(start(0, "99999999999"))).isNotNull();
    assertThat(cluster.await(start(0, "main"))).isNotNull();
  }

  private CompletableFuture<Pid<Object>> start(int node, String id) {
    return cluster.node(node).<Object>kept("clerk", id).start();
  }
}
