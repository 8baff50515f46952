package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Placement;
import dev.troupe.process.Behavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that has been prompt is replaced sooner, and one that has been slow keeps its slack. */
class BriefLeasesTest {
  private final List<String> starts = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 5, node -> node.names().keepAlive("room", this::room));

  @BeforeEach
  void bePromptForLong() {
    cluster.await(cluster.node(1).kept("room", "lobby").start(Placement.NEAR_CALLER));
    cluster.simulation().runFor(ofSeconds(25));
  }

  @Test
  void aDeadNodesProcessRunsAgainBeforeItsStreamsHaveEnded() {
    cluster.machine(1).crash();
    cluster.simulation().runFor(ofMillis(2600));

    assertThat(starts).hasSize(2);
  }

  @Test
  void thePromisedStallCostsNothingWheneverItBegins() {
    for (int round = 0; round < 5; round++) {
      stall(ofMillis(1500));
      cluster.simulation().runFor(ofMillis(22_000 + 50 * round));
    }

    assertThat(starts).hasSize(1);
  }

  @Test
  void afterAShortStallALongerOneCostsNothingEither() {
    stall(ofMillis(800));
    stall(ofMillis(2100));

    assertThat(starts).hasSize(1);
  }

  private void stall(Duration duration) {
    cluster.machine(1).node().pause(duration);
    cluster.simulation().runFor(duration.plusSeconds(3));
  }

  private Behavior<String> room(String id) {
    starts.add(id);
    return (_, _) -> {};
  }
}
