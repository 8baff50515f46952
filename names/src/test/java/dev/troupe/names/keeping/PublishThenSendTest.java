package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.remote.RemoteProcesses;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.state.ProcessGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N76. A process makes its node's first publish to a group, and does not wait for the result. */
class PublishThenSendTest {
  private static final int WATCH = 0;

  private final List<Object> seen = new ArrayList<>();
  private final List<Pid<?>> watched = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 8, node -> node.names().keepAlive("member", _ -> new Member()));
  private final Pid<Integer> member = cluster.await(named(0).start(Placement.NEAR_CALLER));

  @BeforeEach
  void join() {
    cluster.run(0, _ -> group(0, "members").join(member));
    cluster.simulation().runFor(ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aLaterMessageAndTheEndStayBehindIt(int node) {
    actAndEnd(node, _ -> publishThenSend(node));

    assertThat(seen).containsExactly(1, 2, Reason.NORMAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void itKeepsItsPlaceBetweenMessagesByName(int node) {
    actAndEnd(
        node,
        _ -> {
          named(node).send(1);
          var _ = group(node, "members").publish(2);
          named(node).send(3);
        });

    assertThat(seen).containsExactly(1, 2, 3, Reason.NORMAL);
  }

  @Test
  void silentHomesHoldAPublisherBackOnlyOnce() {
    publishToManyGroups();

    assertThat(seen).containsExactly("done");
  }

  @Test
  void theOrderHoldsJustAfterAWaitHasRunOut() {
    publishToManyGroups();
    cluster.simulation().runFor(ofSeconds(3));
    actAndEnd(2, _ -> publishThenSend(2));

    assertThat(seen).containsExactly("done", 1, 2, Reason.NORMAL);
  }

  @Test
  void nothingFollowsTheEndOfAPublisherThatIsKilledMeanwhile() {
    actAndEnd(
        2,
        self -> {
          Pid<Integer> victim = self.pid();
          cluster.node(2).processes().<Integer>spawn((killer, _) -> killer.kill(victim)).send(1);
          var _ = group(2, "members").publish(1);
        });

    assertThat(seen).endsWith(Reason.KILLED);
  }

  private void publishThenSend(int node) {
    var _ = group(node, "members").publish(1);
    seenFrom(node, member).send(2);
  }

  private void publishToManyGroups() {
    for (int other : List.of(0, 1, 3, 4, 5, 6, 7)) {
      cluster.machine(other).node().pause(ofMillis(1500));
    }
    var _ =
        cluster.spawn(
            2,
            _ -> {
              for (int index = 0; index < 50; index++) {
                var _ = group(2, "group" + index).publish(1);
              }
              seen.add("done");
            });
    cluster.simulation().runFor(ofMillis(1200));
  }

  private void actAndEnd(int node, Consumer<Context<Integer>> action) {
    Pid<Integer> publisher =
        cluster
            .node(node)
            .processes()
            .spawn(
                (self, _) -> {
                  action.accept(self);
                  self.stop();
                });
    watched.add(seenFrom(0, publisher));
    member.send(WATCH);
    cluster.simulation().runFor(ofSeconds(1));
    publisher.send(1);
    cluster.simulation().runFor(ofSeconds(10));
  }

  private Pid<Integer> seenFrom(int node, Pid<Integer> pid) {
    return ((RemoteProcesses) cluster.node(node).cluster()).pidOf(pid.node(), pid.number());
  }

  private Kept<Integer> named(int seenFrom) {
    return cluster.node(seenFrom).kept("member", "main");
  }

  private ProcessGroup<Integer> group(int seenFrom, String key) {
    return cluster.node(seenFrom).state().group(key, Integer.class);
  }

  private final class Member implements Behavior<Integer> {
    @Override
    public void onMessage(Context<Integer> self, Integer message) {
      if (message == WATCH) {
        self.monitor(watched.getFirst());
      } else {
        seen.add(message);
      }
    }

    @Override
    public void onDown(Context<Integer> self, Down down) {
      seen.add(down.reason());
    }
  }
}
