package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** N44. Each user joins its room as it starts and leaves it as it stops. Both move at once. */
class MovingTogetherTest {
  private static final List<String> IDS = IntStream.range(0, 60).mapToObj(it -> "" + it).toList();

  private final Map<String, List<String>> heard = new HashMap<>();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, this::declare);
  private boolean roomsSayGoodbye;

  @Test
  void aSuccessorDoesNotOvertakeAMessageForAReceiverThatIsBetweenTwoRuns() {
    moveAll();

    assertThat(heard.values()).containsOnly(List.of("join", "leave", "join"));
  }

  @Test
  void twoThatHaveLastWordsForEachOtherAreMovedAndLoseNone() {
    roomsSayGoodbye = true;
    moveAll();

    assertThat(heard.values()).allMatch(words -> words.size() == 3);
  }

  /** One of the two successors has to start before its predecessor's message can be delivered. */
  @Test
  void andKeepTheirOrder() {
    roomsSayGoodbye = true;
    moveAll();

    assertThat(heard.values()).containsOnly(List.of("join", "leave", "join"));
  }

  /** N50. Only the successor can take that message, so it is no use waiting for it. */
  @Test
  void aNoteToItsOwnNameDoesNotHoldUpAMove() {
    Kept<String> diarist = kept("diarist", "main");
    cluster.await(diarist.start(Placement.NEAR_CALLER));
    var _ = diarist.moveTo("n1");
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(heard).containsEntry("main", List.of("note"));
  }

  private void moveAll() {
    for (String id : IDS) {
      cluster.await(kept("room", id).start(Placement.NEAR_CALLER));
      cluster.await(kept("user", id).start(Placement.NEAR_CALLER));
    }
    cluster.simulation().runFor(ofSeconds(1));
    var _ = cluster.simulation().network().delay(cluster.machine(0), ofMillis(10));
    for (String id : IDS) {
      var _ = kept("room", id).moveTo("n1");
      var _ = kept("user", id).moveTo("n1");
    }
    cluster.simulation().runFor(ofSeconds(4));
  }

  private Kept<String> kept(String kind, String id) {
    return cluster.node(0).kept(kind, id);
  }

  private void declare(WholeNode node) {
    node.names().keepAlive("room", id -> new Room(id, node.kept("user", id)));
    node.names().keepAlive("user", id -> new User(node.kept("room", id)));
    node.names().keepAlive("diarist", id -> new Diarist(node.kept("diarist", id)));
  }

  private record User(Kept<String> room) implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      room.send("join");
    }

    @Override
    public void onMessage(Context<String> self, String word) {}

    @Override
    public void onStop(Context<String> self, Reason reason) {
      self.processes().sleep(ofMillis(50));
      room.send("leave");
    }
  }

  private final class Diarist implements Behavior<String> {
    private final Kept<String> own;

    Diarist(Kept<String> own) {
      this.own = own;
    }

    @Override
    public void onMessage(Context<String> self, String word) {
      heard.computeIfAbsent("main", _ -> new ArrayList<>()).add(word);
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      own.send("note");
    }
  }

  private final class Room implements Behavior<String> {
    private final String id;
    private final Kept<String> user;

    Room(String id, Kept<String> user) {
      this.id = id;
      this.user = user;
    }

    @Override
    public void onMessage(Context<String> self, String word) {
      heard.computeIfAbsent(id, _ -> new ArrayList<>()).add(word);
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      self.processes().sleep(ofMillis(50));
      if (roomsSayGoodbye) {
        user.send("goodbye");
      }
    }
  }
}
