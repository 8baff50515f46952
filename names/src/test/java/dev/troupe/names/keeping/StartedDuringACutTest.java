package dev.troupe.names.keeping;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.names.Kept;
import dev.troupe.names.NameUnavailableException;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N34. Rooms run on n0, which dies before a cut heals. Of the four replicas that are left, two are
 * sure of the rooms and two know nothing. Only the ledger can tell which two have missed something.
 */
class StartedDuringACutTest {
  private static final int ROOMS = 16;

  private int starts;
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          5,
          node ->
              node.names()
                  .<String>keepAlive(
                      "room",
                      _ -> {
                        starts++;
                        return (self, _) -> self.stop();
                      }));

  @BeforeEach
  void settle() {
    cluster.simulation().runFor(ofSeconds(40));
  }

  @Test
  void thoseThatWereStartedDuringTheCutRunAgain() {
    Damage cut = cutOffTwoNodes();
    startRooms();
    cluster.machine(0).kill();
    cut.heal();
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(starts).isEqualTo(2 * ROOMS);
  }

  /** N38. The dead node is a home of most of their shards, and a read of it takes 5 s to fail. */
  @Test
  void theyDoNotWaitForTheDeadNodesCopyOfTheLedger() {
    Damage cut = cutOffTwoNodes();
    startRooms();
    cluster.machine(0).kill();
    cut.heal();
    cluster.simulation().runFor(ofSeconds(7));

    assertThat(starts).isEqualTo(2 * ROOMS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "0 1", "0 2", "1 2"})
  void thoseThatWereStoppedOrHaveEndedDuringItDoNot(String dead) {
    startRooms();
    Damage cut = cutOffTwoNodes();
    for (int id = 0; id < ROOMS; id += 2) {
      cluster.await(room(id).stop());
      Kept<String> next = room(id + 1);
      cluster.run(0, _ -> next.send("end"));
    }
    cluster.simulation().runFor(ofSeconds(2));
    Stream.of(dead.split(" ", -1)).forEach(node -> cluster.machine(Integer.parseInt(node)).kill());
    cut.heal();
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(starts).isEqualTo(ROOMS);
  }

  @Test
  void norIfTheOtherCopiesOfTheStopAreLost() {
    startRooms();
    Damage cut = cutOffTwoNodes();
    IntStream.range(0, ROOMS).forEach(id -> cluster.await(room(id).stop()));
    IntStream.range(0, 3).forEach(node -> cluster.machine(node).kill());
    for (int node = 1; node < 3; node++) {
      cluster.machine(node).emptyDisk();
      cluster.machine(node).start();
    }
    cut.heal();
    cluster.simulation().runFor(ofSeconds(60));

    assertThat(starts).isEqualTo(ROOMS);
  }

  /** A later read may ask just the two homes that would lack it. */
  @Test
  void aStopIsNotConfirmedOnTheLargerSideWithoutMostOfItsHomes() {
    Kept<String> room =
        rooms().filter(StartedDuringACutTest::hasTwoHomesBeyondTheCut).findFirst().orElseThrow();
    cluster.await(room.start(Placement.NEAR_CALLER));
    Damage cut = cutOffTwoNodes();

    assertThatThrownBy(() -> cluster.await(room.stop()))
        .hasCauseInstanceOf(NameUnavailableException.class);

    cut.heal();
    cluster.simulation().runFor(ofSeconds(5));
    cluster.await(room.stop());
    assertThat(cluster.await(room.whereIs())).isEmpty();
  }

  /** Three replicas of five are left, which is a quorum. */
  @Test
  void thoseThatWereStartedDuringTheCutRunAgainThoughTwoNodesDie() {
    Damage cut = cutOffTwoNodes();
    startRooms();
    cluster.machine(0).kill();
    cluster.machine(1).kill();
    cut.heal();
    cluster.simulation().runFor(ofSeconds(40));

    assertThat(starts).isEqualTo(2 * ROOMS);
  }

  @Test
  void control_thoseThatWereStartedWithNoCutRunAgainThoughTwoNodesDie() {
    startRooms();
    cluster.simulation().runFor(ofSeconds(1));
    cluster.machine(0).kill();
    cluster.machine(1).kill();
    cluster.simulation().runFor(ofSeconds(40));

    assertThat(starts).isEqualTo(2 * ROOMS);
  }

  private Damage cutOffTwoNodes() {
    Damage cut = cluster.simulation().network().isolate(cluster.machine(3), cluster.machine(4));
    cluster.simulation().runFor(ofSeconds(5));
    return cut;
  }

  private void startRooms() {
    IntStream.range(0, ROOMS).forEach(id -> cluster.await(room(id).start(Placement.NEAR_CALLER)));
  }

  /** A stop needs most of its homes, so these have at most one beyond the cut. */
  private Kept<String> room(int index) {
    return rooms().filter(it -> !hasTwoHomesBeyondTheCut(it)).skip(index).findFirst().orElseThrow();
  }

  private Stream<Kept<String>> rooms() {
    return IntStream.range(0, 1_000).mapToObj(id -> cluster.node(0).kept("room", "" + id));
  }

  private static boolean hasTwoHomesBeyondTheCut(Kept<String> room) {
    return room.replicaGroup().subList(0, 3).containsAll(List.of("n3", "n4"));
  }
}
