package dev.troupe.names.keeping;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * N53. A leave changes the seats of names that have no holder, so their next owners must read the
 * ledger. One of its homes has just gone, and a read of that takes 5 s to fail.
 */
class LossBesideALeaveTest {
  private static final int ROOMS = 60;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 6, this::declare);
  private int starts;

  @Test
  void roomsThatNobodyUsesRunAgainWithinFiveSeconds() {
    startRooms();
    loseTheirNodeWhileAnotherLeaves();
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(starts).isEqualTo(2 * ROOMS);
  }

  @Test
  void thoseThatWereStoppedDoNot() {
    startRooms();
    IntStream.range(0, ROOMS / 2).forEach(id -> cluster.await(room(id).stop()));
    loseTheirNodeWhileAnotherLeaves();
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(starts).isEqualTo(ROOMS + ROOMS / 2);
  }

  private void startRooms() {
    IntStream.range(0, ROOMS).forEach(id -> cluster.await(room(id).start(Placement.on("n2"))));
    cluster.simulation().runFor(ofSeconds(5));
  }

  private void loseTheirNodeWhileAnotherLeaves() {
    Membership leaver = cluster.machine(1).node().part(Membership.class);
    var _ = leaver.prepareToLeave();
    cluster.machine(2).kill();
  }

  private Kept<String> room(int id) {
    return cluster.node(0).kept("room", "r" + id);
  }

  private void declare(WholeNode node) {
    node.names()
        .<String>keepAlive(
            "room",
            _ -> {
              starts++;
              return (_, _) -> {};
            },
            KeepAliveOptions.DEFAULT.withoutRebalancing());
  }
}
