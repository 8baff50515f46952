package dev.troupe.names.keeping;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** C6: after a restart of the whole cluster, kept processes return once all members are back. */
class RevivalBesideACutLinkTest {
  private static final int KEPT = 100;

  private final Set<String> started = new HashSet<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 5, node -> node.names().keepAlive("room", this::room));

  /** The control. */
  @Test
  void allReturn() {
    restartAllAndExpectAll(() -> {});
  }

  @Test
  @KnownBug("C6")
  void allReturnThoughTwoNodesCannotReachEachOther() {
    restartAllAndExpectAll(
        () ->
            cluster
                .simulation()
                .network()
                .cut(List.of(List.of(cluster.machine(3)), List.of(cluster.machine(4)))));
  }

  private void restartAllAndExpectAll(Runnable fault) {
    for (int id = 0; id < KEPT; id++) {
      cluster.await(cluster.node(id % 5).kept("room", "r" + id).start());
    }
    cluster.simulation().runFor(ofSeconds(5));

    List<Machine> machines = cluster.simulation().machines();
    machines.forEach(Machine::crash);
    started.clear();
    fault.run();
    machines.forEach(Machine::start);
    cluster.simulation().runFor(ofSeconds(300));

    assertThat(cluster.simulation().nodes()).allMatch(node -> node.view().isPresent());
    assertThat(started.size()).as("kept processes that have returned").isEqualTo(KEPT);
  }

  private Behavior<String> room(String id) {
    started.add(id);
    return (_, _) -> {};
  }
}
