package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N56. All nodes have restarted, and the rooms have just been revived on the ledger's word. */
class LostAfterARevivalTest {
  private static final int NODES = 5;
  private static final int ROOMS = 60;

  /** The node on which each room has last started, until that node is killed. */
  private final Map<String, String> hosts = new TreeMap<>();

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          NODES,
          node ->
              node.names()
                  .<String>keepAlive(
                      "room",
                      id -> {
                        hosts.put(id, node.processes().id().name());
                        return (self, _) -> self.stop();
                      }));

  @BeforeEach
  void restartAll() {
    IntStream.range(0, ROOMS).forEach(id -> cluster.await(room("" + id).start(Placement.BY_LOAD)));
    IntStream.range(0, NODES).forEach(this::kill);
    cluster.simulation().machines().forEach(Machine::start);
    cluster.simulation().runUntil(ofSeconds(60), () -> hosts.size() == ROOMS);
    cluster.simulation().runFor(ofMillis(100));
    assertThat(hosts).containsValues("n0", "n1");
  }

  @Test
  void theyRunAgainWhileTheirNodeStaysAway() {
    kill(0);
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(hosts).hasSize(ROOMS);
  }

  @Test
  void thoseOfANodeThatIsDrainedMeanwhileRunAgainToo() {
    kill(0);
    cluster.simulation().runFor(ofSeconds(5));
    cluster.await(cluster.node(1).drain());
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(hosts).hasSize(ROOMS).doesNotContainValue("n1");
  }

  @Test
  void thoseThatWereStoppedStayDownThoughTwoReplicasHaveMissedThat() {
    Damage cut = cluster.simulation().network().isolate(cluster.machine(3), cluster.machine(4));
    List<String> stopped =
        hosts.keySet().stream()
            .filter(id -> "n0".equals(hosts.get(id)))
            .filter(id -> !room(id).replicaGroup().subList(0, 3).containsAll(List.of("n3", "n4")))
            .toList();
    stopped.stream().map(id -> room(id).stop()).toList().forEach(cluster::await);
    kill(0);
    cut.heal();
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(stopped).isNotEmpty().noneMatch(hosts::containsKey);
  }

  private void kill(int node) {
    cluster.machine(node).kill();
    hosts.values().removeIf(("n" + node)::equals);
  }

  private Kept<String> room(String id) {
    return cluster.node(0).kept("room", id);
  }
}
