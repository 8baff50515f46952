package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * N11. Three of nine nodes are cut off. A user's process and its name's majority are on the larger
 * side. When it stops it says goodbye to a room, which may be out of reach.
 */
class RestartBehindLastSendsTest {
  record Ping(Pid<Boolean> reply) {}

  private static final Set<String> FAR = Set.of("n6", "n7", "n8");

  private String room = "";
  private boolean stopping;
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          9,
          node -> {
            node.cluster().register(Ping.class);
            node.names().<String>keepAlive("room", _ -> (_, _) -> {});
            node.names()
                .keepAlive(
                    "user",
                    _ -> new User(node.kept("room", room)),
                    KeepAliveOptions.DEFAULT.withIdleTimeout(ofSeconds(2)));
          });

  @Test
  void aPassivationLosesNoMessageIfTheRoomIsInReach() {
    assertACallDuringTheStopIsAnswered(idWithFarSeats("room", far -> far < 2));
  }

  @Test
  void norIfItIsNot() {
    assertACallDuringTheStopIsAnswered(idWithFarSeats("room", far -> far == 3));
  }

  /** Its successor waits until the goodbye is dropped, 7 s after the call. */
  @Test
  @KnownBug("N11")
  void norDoesItKeepTheCallerWaiting() {
    assertACallDuringTheStopIsAnswered(idWithFarSeats("room", far -> far == 3), ofSeconds(4));
  }

  @Test
  void whichIsSoIfTheRoomIsInReach() {
    assertACallDuringTheStopIsAnswered(idWithFarSeats("room", far -> far < 2), ofSeconds(4));
  }

  private void assertACallDuringTheStopIsAnswered(String roomId) {
    assertACallDuringTheStopIsAnswered(roomId, ofSeconds(30));
  }

  private void assertACallDuringTheStopIsAnswered(String roomId, Duration within) {
    room = roomId;
    var _ =
        cluster
            .simulation()
            .network()
            .isolate(cluster.machine(6), cluster.machine(7), cluster.machine(8));
    cluster.simulation().runFor(ofSeconds(10));
    Kept<Ping> user = cluster.node(0).kept("user", idWithFarSeats("user", far -> far < 2));
    cluster.await(user.start(Placement.on("n1")));

    cluster.simulation().runUntil(ofSeconds(10), () -> stopping);
    CompletableFuture<Boolean> answer = user.ask(Ping::new, ofSeconds(30));
    cluster.simulation().runFor(within);

    assertThat(answer).isCompletedWithValue(true);
  }

  private String idWithFarSeats(String kind, LongPredicate wanted) {
    return IntStream.range(0, 1000)
        .mapToObj(String::valueOf)
        .filter(
            id ->
                wanted.test(
                    cluster.node(0).kept(kind, id).replicaGroup().stream()
                        .filter(FAR::contains)
                        .count()))
        .findFirst()
        .orElseThrow();
  }

  private final class User implements Behavior<Ping> {
    private final Kept<String> room;

    User(Kept<String> room) {
      this.room = room;
    }

    @Override
    public void onMessage(Context<Ping> self, Ping ping) {
      ping.reply().send(true);
    }

    @Override
    public void onStop(Context<Ping> self, Reason reason) {
      stopping = true;
      self.processes().sleep(ofMillis(300)); // It saves its state.
      room.send("goodbye");
    }
  }
}
