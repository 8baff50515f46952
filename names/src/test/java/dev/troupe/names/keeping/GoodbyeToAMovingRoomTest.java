package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N72. A user and its room are moved at once, and a message waits for the user. Nothing fails. */
class GoodbyeToAMovingRoomTest {
  private final List<String> heard = new ArrayList<>();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 5, this::declare);
  private int userHookMillis;
  private int roomHookMillis;
  private boolean alsoSendsByPid;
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

  /** The messages of the second run then wait behind the goodbye of the first. */
  @Test
  void alsoIfTheUserIsMovedAgainMeanwhile() {
    beginMoves(0, 28_000);
    cluster.simulation().runFor(ofSeconds(10));
    moveUserTo("n1");
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(heard).containsSubsequence("join", "leave", "join", "leave", "join");
  }

  private void moveBoth(int user, int room) {
    beginMoves(user, room);
    cluster.simulation().runFor(ofSeconds(30));
  }

  private void beginMoves(int user, int room) {
    userHookMillis = user;
    roomHookMillis = room;
    cluster.await(kept("room").start(Placement.on("n2")));
    cluster.await(kept("user").start(Placement.on("n1")));
    cluster.simulation().runFor(ofSeconds(1));
    roomPid = cluster.await(kept("room").whereIs()).orElseThrow();
    var _ = kept("room").moveTo("n3");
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
    node.names().keepAlive("user", _ -> new User(node.kept("room", "main")), options);
  }

  private class Room implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String word) {
      heard.add(word);
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      self.processes().sleep(ofMillis(roomHookMillis));
    }
  }

  private final class User extends Room {
    private final Kept<String> room;

    User(Kept<String> room) {
      this.room = room;
    }

    @Override
    public void onStart(Context<String> self) {
      room.send("join");
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      self.processes().sleep(ofMillis(userHookMillis));
      room.send("leave");
      if (alsoSendsByPid && roomPid != null) {

        roomPid.send("gone");
      }
    }
  }
}
