package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Network;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N11. Three of nine nodes are cut off. A user's process and its name's majority are on the larger
 * side. When it stops it says goodbye to a room, which may be out of reach.
 */
class RestartBehindLastSendsTest {
  record Ping(Pid<Boolean> reply) {}

  private static final Set<String> FAR = Set.of("n6", "n7", "n8");

  private String room = "";
  private boolean stopping;
  private boolean crashes;
  private boolean greets;
  private int starts;
  private Network.@Nullable Damage cut;
  private final List<String> heard = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          9,
          node -> {
            node.cluster().register(Ping.class);
            node.names().<String>keepAlive("room", _ -> (_, word) -> heard.add(word));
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

  @Test
  void norDoesItKeepTheCallerWaiting() {
    assertACallDuringTheStopIsAnswered(idWithFarSeats("room", far -> far == 3), ofSeconds(4));
  }

  @Test
  void norDoesACrashKeepItDown() {
    Kept<Ping> user = startInAPartition(idWithFarSeats("room", far -> far == 3));
    crashes = true;
    var _ = user.ask(Ping::new, ofSeconds(1));
    cluster.simulation().runFor(ofSeconds(4));

    assertThat(starts).isEqualTo(2);
  }

  @Test
  void norDoesAStop() {
    Kept<Ping> user = startInAPartition(idWithFarSeats("room", far -> far == 3));
    CompletableFuture<Boolean> stopped = user.stop();
    cluster.simulation().runUntil(ofSeconds(10), () -> stopping);
    CompletableFuture<Boolean> answer = user.ask(Ping::new, ofSeconds(30));
    cluster.simulation().runFor(ofSeconds(4));

    assertThat(answer).isCompletedWithValue(true);
    assertThat(stopped).isCompletedWithValue(true);
  }

  /** The room is out of reach when the first activation ends. Its goodbye waits for 3.5 s. */
  @ParameterizedTest
  @ValueSource(ints = {1_500, 2_500, 4_000, 6_000})
  void theSuccessorsMessagesStayBehindTheGoodbye(int healAfter) {
    String id = idWithFarSeats("room", far -> far == 3);
    cluster.await(cluster.node(6).kept("room", id).start(Placement.on("n6")));
    Kept<Ping> user = startInAPartition(id);
    cluster.simulation().runUntil(ofSeconds(10), () -> stopping);
    greets = true;
    var _ = user.ask(Ping::new, ofSeconds(30));
    cluster.simulation().runFor(ofMillis(healAfter));
    Objects.requireNonNull(cut).heal();
    cluster.simulation().runUntil(ofSeconds(2), () -> starts > 1);
    var _ = user.moveTo("n2");
    cluster.simulation().runFor(ofSeconds(15));

    if (healAfter < 3_500) {
      assertThat(heard).startsWith("goodbye 1", "hello 2", "goodbye 2");
    } else {
      assertThat(heard).startsWith("hello 2", "goodbye 2").doesNotContain("goodbye 1");
    }
  }

  /** A successor on another node could overtake the goodbye, so it waits until that is dropped. */
  @Test
  void norDoesAMoveKeepTheCallerWaiting() {
    Kept<Ping> user = startInAPartition(idWithFarSeats("room", far -> far == 3));
    var _ = user.moveTo("n2");
    cluster.simulation().runUntil(ofSeconds(10), () -> stopping);
    CompletableFuture<Boolean> answer = user.ask(Ping::new, ofSeconds(30));
    cluster.simulation().runFor(ofSeconds(4));

    assertThat(answer).isCompletedWithValue(true);
  }

  /** The cut changes: the next owner loses the old node, and reaches the room before that does. */
  @Test
  void aMovedSuccessorDoesNotOvertakeTheGoodbye() {
    String id = idWithFarSeats("room", far -> far == 3);
    cluster.await(cluster.node(6).kept("room", id).start(Placement.on("n6")));
    Kept<Ping> user = startInAPartition(id);
    var _ = user.moveTo("n2");
    cluster.simulation().runUntil(ofSeconds(10), () -> stopping);
    greets = true;
    cluster.simulation().runFor(ofMillis(3_000));
    Network network = cluster.simulation().network();
    var _ = network.cut(List.of(List.of(cluster.machine(1)), List.of(cluster.machine(2))));
    Network.Damage rest =
        network.cut(
            List.of(
                List.of(cluster.machine(1)),
                List.of(cluster.machine(6), cluster.machine(7), cluster.machine(8))));
    Objects.requireNonNull(cut).heal();
    cluster.simulation().runFor(ofMillis(5_000));
    rest.heal();
    cluster.simulation().runFor(ofSeconds(15));

    assertThat(heard).startsWith("hello 2").doesNotContain("goodbye 1");
  }

  @Test
  void aDrainEndsAlthoughTheUserIsCalledAllTheTime() {
    Kept<Ping> user = startInAPartition(idWithFarSeats("room", far -> far == 3));
    CompletableFuture<?> drain = cluster.node(1).drain();
    for (int call = 0; call < 120; call++) {
      var _ = user.ask(Ping::new, ofSeconds(30));
      cluster.simulation().runFor(ofMillis(500));
    }

    assertThat(drain).isCompleted();
  }

  @Test
  void whichIsSoIfTheRoomIsInReach() {
    assertACallDuringTheStopIsAnswered(idWithFarSeats("room", far -> far < 2), ofSeconds(4));
  }

  private void assertACallDuringTheStopIsAnswered(String roomId) {
    assertACallDuringTheStopIsAnswered(roomId, ofSeconds(30));
  }

  private void assertACallDuringTheStopIsAnswered(String roomId, Duration within) {
    Kept<Ping> user = startInAPartition(roomId);
    cluster.simulation().runUntil(ofSeconds(10), () -> stopping);
    CompletableFuture<Boolean> answer = user.ask(Ping::new, ofSeconds(30));
    cluster.simulation().runFor(within);

    assertThat(answer).isCompletedWithValue(true);
  }

  private Kept<Ping> startInAPartition(String roomId) {
    room = roomId;
    cut =
        cluster
            .simulation()
            .network()
            .isolate(cluster.machine(6), cluster.machine(7), cluster.machine(8));
    cluster.simulation().runFor(ofSeconds(10));
    Kept<Ping> user = cluster.node(0).kept("user", idWithFarSeats("user", far -> far < 2));
    cluster.await(user.start(Placement.on("n1")));
    return user;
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
    private final int run = ++starts;

    User(Kept<String> room) {
      this.room = room;
    }

    @Override
    public void onStart(Context<Ping> self) {
      if (greets) {
        room.send("hello " + run);
      }
    }

    @Override
    public void onMessage(Context<Ping> self, Ping ping) {
      if (crashes) {
        throw new IllegalStateException("It was told to crash");
      }
      ping.reply().send(true);
    }

    @Override
    public void onStop(Context<Ping> self, Reason reason) {
      stopping = true;
      self.processes().sleep(ofMillis(300)); // It saves its state.
      room.send("goodbye " + run);
    }
  }
}
