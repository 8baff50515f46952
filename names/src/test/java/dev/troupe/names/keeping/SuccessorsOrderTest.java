package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** C4: the messages of a moved process's successor do not overtake its own last ones by name. */
class SuccessorsOrderTest {
  private final List<String> heard = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          9,
          node -> {
            node.names().<String>keepAlive("room", _ -> (_, text) -> heard.add(text));
            node.names()
                .<String>keepAlive(
                    "user", _ -> (_, text) -> node.<String>kept("room", "lobby").send(text));
          });

  /** The control. */
  @Test
  void theOrderIsKeptOnAQuickNetwork() {
    leaveMoveAndJoin(false);
  }

  @Test
  @KnownBug("C4")
  void theOrderIsKeptThoughTheOldNodesLinkToTheRoomStallsForASecond() {
    leaveMoveAndJoin(true);
  }

  private void leaveMoveAndJoin(boolean stalls) {
    cluster.await(cluster.node(0).kept("room", "lobby").start(Placement.NEAR_CALLER));
    // The room's node has no say in who holds this name, as is usual in a larger cluster.
    Kept<String> user =
        IntStream.range(0, 100)
            .mapToObj(number -> cluster.node(3).<String>kept("user", "u" + number))
            .filter(kept -> !kept.replicaGroup().contains("n0"))
            .findFirst()
            .orElseThrow();
    cluster.await(cluster.node(1).kept("user", user.id()).start(Placement.NEAR_CALLER));
    cluster.run(3, _ -> user.send("hello"));
    cluster.simulation().runFor(ofSeconds(2));

    if (stalls) {
      Damage stall =
          cluster
              .simulation()
              .network()
              .cut(List.of(List.of(cluster.machine(0)), List.of(cluster.machine(1))));
      cluster.simulation().after(ofSeconds(1), stall::heal);
    }
    cluster.run(
        3,
        self -> {
          user.send("leave");
          self.processes().sleep(ofMillis(10));
          assertThat(cluster.join(self, user.moveTo("n2"))).isTrue();
          user.send("join");
        });
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(heard).containsExactly("hello", "leave", "join");
  }
}
