package dev.troupe.names.keeping;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Escalation;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The users run on n0. They are many more than their kind may restart, and are linked to a room.
 */
class LinksToALostNodeTest {
  private static final int USERS = 1000;

  private final List<Escalation> escalations = new ArrayList<>();
  private final Map<String, Pid<?>> linkAtStart = new HashMap<>();
  private final List<KeepAlive<Pid<?>>> kinds = new ArrayList<>();
  private int starts;
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          5,
          node -> {
            Pid<Escalation> owner = node.processes().spawn((_, given) -> escalations.add(given));
            var limit = new RestartLimit(100, ofSeconds(10));
            var options = KeepAliveOptions.DEFAULT.withLimitForAll(limit).withOwner(owner);
            kinds.add(node.names().keepAlive("user", User::new, options));
            node.names().<String>keepAlive("room", _ -> (self, _) -> self.stop(Reason.SHUTDOWN));
          });

  @BeforeEach
  void startUsers() {
    users().stream().map(user -> user.start(Placement.on("n0"))).toList().forEach(cluster::await);
    cluster.simulation().runFor(ofSeconds(1));
    starts = 0;
  }

  @Test
  void allComeBackUnaskedAlsoAfterASecondLoss() {
    for (int lost = 3; lost <= 4; lost++) {
      linkAllToARoomOn(lost);
      cluster.machine(lost).crash();
      cluster.simulation().runFor(ofSeconds(5));
    }

    assertThat(escalations).isEmpty();
    assertThat(starts).isEqualTo(2 * USERS);
    assertThat(kinds.getFirst().localCount()).isEqualTo(USERS);
  }

  @Test
  void thoseThatKeepDyingAreGivenUpAlone() {
    Pid<String> room = linkAllToARoomOn(4);
    List.of("1", "500", "999").forEach(id -> linkAtStart.put(id, room));

    cluster.machine(4).crash();
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(escalations).map(Escalation::id).containsExactlyInAnyOrder("1", "500", "999");
    assertThat(kinds.getFirst().localCount()).isEqualTo(USERS - 3);
  }

  @Test
  void anOrderlyEndOnTheOtherNodeDoesNotEndThemForGood() {
    linkAllToARoomOn(4).send("stop");
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(starts).isEqualTo(USERS);
    assertThat(kinds.getFirst().localCount()).isEqualTo(USERS);
  }

  @Test
  void thoseThatAMoveEndsThroughALinkComeBackAndAreNotSaidToHaveMoved() {
    linkAllToARoomOn(0);
    CompletableFuture<Reason> down = cluster.node(0).processes().whenDown(users().getFirst());

    cluster.await(cluster.node(0).kept("room", "0").moveTo("n1"));
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(cluster.await(down)).isInstanceOf(Reason.Failed.class);
    assertThat(kinds.getFirst().localCount()).isEqualTo(USERS);
  }

  private Pid<String> linkAllToARoomOn(int node) {
    Kept<String> room = cluster.node(0).kept("room", "" + node);
    Pid<String> pid = cluster.await(room.start(Placement.on("n" + node)));
    users().forEach(user -> user.send(pid));
    cluster.simulation().runFor(ofSeconds(1));
    return pid;
  }

  private List<Kept<Pid<?>>> users() {
    return IntStream.range(0, USERS).mapToObj(id -> kinds.getFirst().get("" + id)).toList();
  }

  private final class User implements Behavior<Pid<?>> {
    private final String id;

    User(String id) {
      this.id = id;
    }

    @Override
    public void onStart(Context<Pid<?>> self) {
      starts++;
      if (linkAtStart.containsKey(id)) {
        self.link(linkAtStart.get(id));
      }
    }

    @Override
    public void onMessage(Context<Pid<?>> self, Pid<?> room) {
      self.link(room);
    }
  }
}
