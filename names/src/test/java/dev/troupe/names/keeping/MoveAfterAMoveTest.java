package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Pid;
import org.junit.jupiter.api.Test;

/** N955 and N1070. */
class MoveAfterAMoveTest {
  @Test
  void anEntityThatIsOnItsWayIsNotTakenForStopped() {
    var cluster =
        SimulatedCluster.start(1, 5, node -> node.names().keepAlive("box", _ -> (_, _) -> {}));
    Kept<Object> box = cluster.node(4).kept("box", "one");
    cluster.await(box.start(Placement.on("n0")));
    cluster.simulation().network().delay(cluster.machine(1), ofMillis(20));
    cluster.simulation().network().delay(cluster.machine(2), ofMillis(20));

    for (int move = 0; move < 100; move++) {
      assertThat(cluster.await(box.moveTo("n" + (1 + move % 2)))).as("move %d", move).isTrue();
    }
  }

  @Test
  void norDoesWhereIsMissOneThatHasBeenReached() {
    var cluster =
        SimulatedCluster.start(1, 5, node -> node.names().keepAlive("box", _ -> (_, _) -> {}));
    Kept<Object> box = cluster.node(1).kept("box", "one");
    cluster.await(box.start(Placement.on("n0")));
    cluster.simulation().network().delay(cluster.machine(1), ofMillis(20));

    for (int move = 0; move < 20; move++) {
      cluster.await(box.moveTo("n" + (1 + move % 2)));
      Pid<Object> reached = cluster.await(box.reach());
      assertThat(cluster.await(box.whereIs())).as("move %d", move).contains(reached);
    }
  }
}
