package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** N72. A user and its room are moved at once, and a message waits for the user. Nothing fails. */
class GoodbyeToAMovingRoomTest {
  private final List<String> heard = new ArrayList<>();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 5, this::declare);
  private int userHookMillis;
  private int roomHookMillis;
  private boolean alsoSendsByPid;
  private boolean roomCallsUser;
  private boolean alsoVisitsHall;
  private @Nullable Pid<String> roomPid;

  @ParameterizedTest
  @CsvSource({"6500, 8200", "9000, 10700", "9000, 11300", "9000, 20000", "0, 9000", "0, 14000"})
  void theGoodbyeArrivesHoweverLongEitherTakesToStop(int user, int room) {
    moveBoth(user, room);

    assertThat(heard).containsExactlyInAnyOrder("join", "leave", "hello", "join");
    assertThat(heard).containsSubsequence("join", "leave", "join");
  }

  @Test
  void alsoIfASendToTheRoomsPidFollowsIt() {
    alsoSendsByPid = true;
    moveBoth(0, 14_000);

    assertThat(heard).contains("leave");
  }

  /** N92. The send by pid is queued in the dead user for as long as the room's hook runs. */
  @ParameterizedTest
  @CsvSource({"0, 9000", "0, 14000", "6500, 14000", "0, 28000"})
  void alsoIfThatSendIsStillQueuedAtTheLimit(int user, int room) {
    alsoSendsByPid = true;
    moveBoth(user, room);

    assertThat(heard).containsExactlyInAnyOrder("join", "leave", "hello", "join");
    assertThat(heard).containsSubsequence("join", "leave", "join");
  }

  /** N92. The user must not stay down until the room's hook is over. */
  @Test
  void alsoIfTheRoomsHookCallsTheUser() {
    alsoSendsByPid = true;
    roomCallsUser = true;
    moveBoth(0, 2_000);

    assertThat(heard).containsSubsequence("join", "answered", "leave", "join");
  }

  /** N100. The goodbye to the hall is found after 3 s, and the room takes 28 s to stop. */
  @Test
  void whatTheNextRunSendsToAnotherNameDoesNotWaitForTheRoom() {
    alsoSendsByPid = true;
    alsoVisitsHall = true;
    cluster.await(kept("hall").start(Placement.on("n3")));
    beginMoves(1000, 28_000);
    cluster.machine(3).node().holdUp(NamesProtocol.NAME, ofMillis(3000));
    cluster.simulation().runFor(ofSeconds(14));

    assertThat(heard).containsSubsequence("exit", "enter").doesNotContain("leave");
  }

  /** N113. The goodbye to the hall is dropped, and that to the room is not. */
  @Test
  void theGoodbyeKeepsItsPlaceIfAnotherIsGivenUp() {
    alsoVisitsHall = true;
    cluster.await(kept("hall").start(Placement.on("n3")));
    beginMoves(1000, 20_000);
    cluster.machine(3).node().holdUp(NamesProtocol.NAME, ofMillis(9000));
    var _ = cluster.simulation().network().delay(cluster.machine(1), ofMillis(100));
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(heard).containsSubsequence("join", "leave", "join");
  }

  /** N292. The next owner has been silent too briefly to be passed over when the goodbye comes. */
  @Test
  void theGoodbyeDoesNotWaitForAnHeirThatHasStalled() {
    beginMoves(400, 20_000);
    cluster.machine(3).node().holdUp(NamesProtocol.NAME, ofMillis(9000));
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(heard).containsSubsequence("join", "leave", "join");
  }

  /**
   * N101. The room dies at some moment while the monitor's node is asking for it. A monitor that
   * finds the successor fires in the next move.
   */
  @Test
  void aMonitorThatIsMadeInAMoveGetsNoOtherReason() {
    cluster.await(kept("room").start(Placement.on("n2")));
    var _ = cluster.simulation().network().delay(cluster.machine(0), ofMillis(40));
    List<CompletableFuture<Reason>> downs = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      roomHookMillis = 100 + 5 * round;
      var _ = cluster.node(1).kept("room", "main").moveTo(round % 2 == 0 ? "n3" : "n2");
      cluster.simulation().runFor(ofMillis(200));
      downs.add(cluster.node(0).processes().whenDown(kept("room")));
      cluster.simulation().runFor(ofSeconds(5));
    }
    cluster.await(kept("room").moveTo("n3"));

    assertThat(downs).extracting(cluster::await).containsOnly(Kept.MOVED);
  }

  /** The messages of the second run then wait behind the goodbye of the first. */
  @Test
  void alsoIfTheUserIsMovedAgainMeanwhile() {
    beginMoves(0, 28_000);
    cluster.simulation().runFor(ofSeconds(10));
    moveUserTo("n1");
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(heard).containsSubsequence("join", "leave", "join", "leave", "join");
  }

  /** N81. The user ends by itself shortly before it would have been killed, after 35 s. */
  @ParameterizedTest
  @CsvSource({"34000, 2500", "34700, 9000"})
  void alsoIfTheUserHasUsedUpItsTime(int user, int room) {
    beginMoves(user, room, false);
    cluster.simulation().runFor(ofMillis(user - 500));
    var _ = kept("room").moveTo("n3");
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(heard).containsExactlyInAnyOrder("join", "leave", "hello", "join");
    assertThat(heard).containsSubsequence("join", "leave", "join");
  }

  /** N83. The user's node looks at its last sends twice a second, so several phases are tried. */
  @ParameterizedTest
  @ValueSource(ints = {7000, 7100, 7200, 7300, 7400})
  void alsoIfTheRoomIsInALongOnIdle(int user) {
    beginMoves(user, 0, false);
    var _ = cluster.simulation().network().delay(cluster.machine(1), ofMillis(100));
    cluster.simulation().runFor(ofMillis(user - 1500));
    kept("room").send("doze");
    cluster.simulation().runFor(ofSeconds(20));

    assertThat(heard).containsSubsequence("doze", "leave", "join");
  }

  /** N82. The user is restarted where it was, and its new join waits behind the goodbye. */
  @Test
  void whatFollowsTheGoodbyeArrivesIfTheRoomIsInALongHandler() {
    cluster.await(kept("room").start(Placement.on("n2")));
    cluster.await(kept("user").start(Placement.on("n1")));
    for (int round = 1; round <= 30; round++) {
      heard.clear();
      kept("room").send("toil");
      cluster.simulation().runFor(ofMillis(500));
      var _ = kept("room").moveTo(round % 2 == 0 ? "n2" : "n3");
      cluster.simulation().runFor(ofMillis(500));
      kept("user").send("crash");
      cluster.simulation().runFor(ofSeconds(30));

      assertThat(heard).as("round %d", round).containsSubsequence("toil", "leave", "join");
    }
  }

  /** N93. Another node that sends to the room is slow to answer when it is recalled. */
  @ParameterizedTest
  @CsvSource({"4000, 5000", "0, 12000", "2500, 11000", "4000, 9000"})
  void whatFollowsTheGoodbyeArrivesWhileARecallWaits(int slowFrom, int slowFor) {
    cluster.await(kept("room").start(Placement.on("n2")));
    cluster.await(kept("user").start(Placement.on("n1")));
    Kept<String> fromAfar = cluster.node(4).kept("room", "main");
    fromAfar.send("toil");
    cluster.simulation().runFor(ofMillis(500));
    Runnable slowDown =
        () -> cluster.machine(4).node().holdUp(NamesProtocol.NAME, ofMillis(slowFor));
    if (slowFrom == 0) {
      slowDown.run();
    }
    var _ = kept("room").moveTo("n3");
    cluster.simulation().runFor(ofMillis(500));
    kept("user").send("crash");
    if (slowFrom > 0) {
      fromAfar.send("ping");
      cluster.simulation().runFor(ofMillis(slowFrom - 500));
      slowDown.run();
    }
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(heard).containsSubsequence("toil", "leave", "join");
  }

  private void moveBoth(int user, int room) {
    beginMoves(user, room);
    cluster.simulation().runFor(ofSeconds(30));
  }

  private void beginMoves(int user, int room) {
    beginMoves(user, room, true);
  }

  private void beginMoves(int user, int room, boolean roomToo) {
    userHookMillis = user;
    roomHookMillis = room;
    cluster.await(kept("room").start(Placement.on("n2")));
    cluster.await(kept("user").start(Placement.on("n1")));
    cluster.simulation().runFor(ofSeconds(1));
    roomPid = cluster.await(cluster.node(1).<String>kept("room", "main").whereIs()).orElseThrow();
    if (roomToo) {
      var _ = kept("room").moveTo("n3");
    }
    cluster.simulation().runFor(ofMillis(100));
    moveUserTo("n4");
  }

  private void moveUserTo(String node) {
    var _ = kept("user").moveTo(node);
    cluster.simulation().runFor(ofMillis(300));
    kept("user").send("hello");
  }

  private Kept<String> kept(String kind) {
    return cluster.node(0).kept(kind, "main");
  }

  private void declare(WholeNode node) {
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    node.names().keepAlive("room", _ -> new Room(), options);
    node.names().keepAlive("hall", _ -> new Room(), options);
    node.names().keepAlive("user", _ -> new User(node), options);
  }

  private class Room implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String word) {
      heard.add(word);
      if (word.equals("doze")) {
        self.idleTimeout(ofMillis(50));
      } else if (word.equals("toil")) {
        self.processes().sleep(ofSeconds(20));
      } else if (word.equals("crash")) {
        throw new IllegalStateException("It was told to crash");
      }
    }

    @Override
    public void onIdle(Context<String> self) {
      self.processes().sleep(ofSeconds(12));
      self.stop();
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      self.processes().sleep(ofMillis(roomHookMillis));
      if (roomCallsUser) {
        Kept<String> user = cluster.node(2).kept("user", "main");
        var _ = cluster.join(self, user.sendTracked("farewell"));
        heard.add("answered");
      }
    }
  }

  private final class User extends Room {
    private final Kept<String> room;
    private final Kept<String> hall;

    User(WholeNode node) {
      room = node.kept("room", "main");
      hall = node.kept("hall", "main");
    }

    @Override
    public void onStart(Context<String> self) {
      room.send("join");
      if (alsoVisitsHall && !self.pid().node().name().equals("n1")) {
        hall.send("enter");
      }
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      self.processes().sleep(ofMillis(userHookMillis));
      room.send("leave");
      if (alsoVisitsHall) {
        hall.send("exit");
      }
      if (alsoSendsByPid && roomPid != null) {
        roomPid.send("gone");
      }
    }
  }
}
