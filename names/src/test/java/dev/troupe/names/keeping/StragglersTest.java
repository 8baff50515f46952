package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.Backoff;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N44. A room on n0 has crashed, and is down for 9 s. Meanwhile its user ends on n1, whose links
 * are slow. Each run of the user says "join" as it starts, and "leave" as it stops.
 */
class StragglersTest {
  private final List<String> heard = new ArrayList<>();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 5, this::declare);
  private int runs;

  @Test
  void aSuccessorOnAnotherNodeStartsAndSendsBehindThem() {
    moveWhileTheRoomIsDown();

    assertThatTheRoomHears("join 1", "leave 1", "join 2");
  }

  @Test
  void soDoesOneThatIsStartedAfterAStop() {
    crashTheRoom();
    cluster.await(user().stop());
    cluster.await(user().start(Placement.on("n0")));

    assertThatTheRoomHears("join 1", "leave 1", "join 2");
  }

  @Test
  void andTheSuccessorsSuccessor() {
    moveWhileTheRoomIsDown();
    cluster.await(user().moveTo("n2"));

    assertThatTheRoomHears("join 1", "leave 1", "join 2", "leave 2", "join 3");
  }

  @Test
  void alsoIfTheSuccessorWasKilled() {
    moveWhileTheRoomIsDown();
    Pid<String> second = cluster.await(user().whereIs()).orElseThrow();
    cluster.node(0).processes().kill(second);

    assertThatTheRoomHears("join 1", "leave 1", "join 2", "join 3");
  }

  @Test
  void theyAreNotLostIfTheirNodeDies() {
    moveWhileTheRoomIsDown();
    cluster.machine(1).crash();

    assertThatTheRoomHears("join 1", "leave 1", "join 2");
  }

  /** The successor's node tells this from the above by asking the others. */
  @Test
  void butNotIfItIsOnlyCutOffFromTheSuccessor() {
    crashTheRoom();
    cluster.await(user().moveTo("n2"));
    var _ =
        cluster
            .simulation()
            .network()
            .cut(List.of(List.of(cluster.machine(1)), List.of(cluster.machine(2))));

    assertThatTheRoomHears("join 1", "leave 1", "join 2");
  }

  @Test
  void norIfThatCutHealsAgain() {
    crashTheRoom();
    cluster.await(user().moveTo("n2"));
    var cut = cutBetween(1, 2);
    cluster.simulation().runFor(ofSeconds(4));
    cut.heal();

    assertThatTheRoomHears("join 1", "leave 1", "join 2");
  }

  @Test
  void norIfTheirNodeDiesDuringSuchACut() {
    crashTheRoom();
    cluster.await(user().moveTo("n2"));
    var _ = cutBetween(1, 2);
    cluster.simulation().runFor(ofSeconds(4));
    cluster.machine(1).crash();

    assertThatTheRoomHears("join 1", "leave 1", "join 2");
  }

  @Test
  void theyKeepTheirPlaceIfTheirNodeIsCutOffFromAllForAWhile() {
    crashTheRoom();
    cluster.await(user().moveTo("n2"));
    var cut = cluster.simulation().network().isolate(cluster.machine(1));
    cluster.simulation().runFor(ofSeconds(4));
    cut.heal();

    assertThatTheRoomHears("join 1", "leave 1", "join 2");
  }

  /** In the second case, the stream has not ended yet when the others are told. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatWasCutOffBeforeHearsOfThemFromTheOthers(boolean longBefore) {
    if (longBefore) {
      var _ = cutBetween(1, 2);
      cluster.simulation().runFor(ofSeconds(5));
    }
    crashTheRoom();
    var _ = cutBetween(1, 2);
    cluster.await(user().stop());
    cluster.await(user().start(Placement.on("n2")));

    assertThatTheRoomHears("join 1", "leave 1", "join 2");
  }

  /** These are the steps of a close that no drain has preceded. */
  @Test
  void theyAreNotLostIfTheirNodeIsClosed() {
    crashTheRoom();
    cluster.await(cluster.node(1).stopKeptProcesses());
    cluster.simulation().runFor(ofSeconds(1));
    cluster.machine(1).crash();

    assertThatTheRoomHears("join 1", "leave 1", "join 2");
  }

  private Damage cutBetween(int one, int other) {
    return cluster
        .simulation()
        .network()
        .cut(List.of(List.of(cluster.machine(one)), List.of(cluster.machine(other))));
  }

  private void moveWhileTheRoomIsDown() {
    crashTheRoom();
    cluster.await(user().moveTo("n0"));
    cluster.simulation().runFor(ofMillis(500));
    assertThat(runs).isEqualTo(2);
    assertThat(heard).containsExactly("join 1");
  }

  private void crashTheRoom() {
    Kept<String> room = cluster.node(0).kept("room", "main");
    cluster.await(room.start(Placement.on("n0")));
    cluster.await(user().start(Placement.on("n1")));
    cluster.simulation().runFor(ofSeconds(1));
    var _ = cluster.simulation().network().delay(cluster.machine(1), ofMillis(50));
    room.send("crash");
    cluster.simulation().runFor(ofMillis(200));
  }

  private void assertThatTheRoomHears(String... words) {
    cluster.simulation().runFor(ofSeconds(15));
    assertThat(heard).containsExactly(words);
  }

  private Kept<String> user() {
    return cluster.node(0).kept("user", "main");
  }

  private void declare(WholeNode node) {
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    node.names()
        .<String>keepAlive(
            "room",
            _ ->
                (_, word) -> {
                  if (word.equals("crash")) {
                    throw new IllegalStateException("It was told to crash");
                  }
                  heard.add(word);
                },
            options.withBackoff(new Backoff(ofSeconds(9), ofSeconds(9), 0)));
    node.names().keepAlive("user", _ -> new User(node.kept("room", "main"), ++runs), options);
  }

  private record User(Kept<String> room, int run) implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      room.send("join " + run);
    }

    @Override
    public void onMessage(Context<String> self, String word) {}

    @Override
    public void onStop(Context<String> self, Reason reason) {
      room.send("leave " + run);
    }
  }
}
