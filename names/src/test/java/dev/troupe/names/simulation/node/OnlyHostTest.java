package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.runtime.NamesService;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N410. Two nodes of five host reports, and the first has drained, as for a rest. */
class OnlyHostTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 5, _ -> {});
  private final NamesService resting = (NamesService) cluster.node(0).resources();

  @BeforeEach
  void rest() {
    for (int node = 0; node < 2; node++) {
      cluster.node(node).names().keepAlive("report", _ -> (_, _) -> {});
    }
    cluster.simulation().runFor(ofSeconds(5));
    cluster.await(cluster.node(0).kept("report", "sales").start());
    cluster.await(cluster.node(0).drain());
    cluster.simulation().runFor(ofSeconds(1));
    assertThat(resting.isOnlyHost()).isFalse();
  }

  @Test
  void theOtherHostIsThenTheOnlyOne() {
    assertThat(((NamesService) cluster.node(1).resources()).isOnlyHost()).isTrue();
    assertThat(((NamesService) cluster.node(2).resources()).isOnlyHost()).isFalse();
  }

  @Test
  void itIsNeededOnceTheOtherHostHasDiedAndThenGetsTheOrphans() {
    cluster.machine(1).crash();

    cluster.simulation().runUntil(ofSeconds(5), resting::isOnlyHost);
    cluster.node(0).callOffDrain();
    cluster.simulation().runUntil(ofSeconds(5), () -> cluster.node(0).localCount("report") == 1);
  }

  @Test
  void butNotWhenItHasLostItsOwnLinks() {
    var _ = cluster.simulation().network().isolate(cluster.machine(0));

    cluster.simulation().runFor(ofSeconds(10));
    assertThat(resting.isOnlyHost()).isFalse();
  }
}
