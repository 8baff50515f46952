package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The sessions of a node monitor one name, and do so again when its holder's node is lost. The
 * first message that follows must wait for the successor like any other.
 */
class ManyMonitorsTest {
  private final List<String> handled = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1, 5, node -> node.names().<String>keepAlive("hub", _ -> (_, text) -> handled.add(text)));

  @Test
  void aFewMonitorsLeaveRoomForAMessage() {
    assertAMessageArrivesBehind(100);
  }

  /** N8. */
  @Test
  @KnownBug("N8")
  void soDoVeryMany() {
    assertAMessageArrivesBehind(50_000);
  }

  private void assertAMessageArrivesBehind(int monitors) {
    Kept<String> hub = cluster.node(0).kept("hub", "main");
    cluster.await(hub.start(Placement.on("n1")));
    var down = cluster.node(0).processes().whenDown(hub);
    cluster.simulation().runFor(ofSeconds(1));
    cluster.machine(1).kill();
    cluster.await(down);

    for (int monitor = 0; monitor < monitors; monitor++) {
      var _ = cluster.node(0).processes().whenDown(hub);
    }
    hub.send("the only message");
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(handled).containsExactly("the only message");
  }
}
