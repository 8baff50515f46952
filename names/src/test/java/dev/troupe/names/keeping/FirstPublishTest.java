package dev.troupe.names.keeping;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.state.ProcessGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N59. A node's first publish to a group waits for the members, and is then sent by a worker. One
 * member is a kept process on n0 that is finishing its work, so a message by its name waits longer.
 */
class FirstPublishTest {
  private final List<Integer> handled = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 3, node -> node.names().keepAlive("member", _ -> new Member()));

  @BeforeEach
  void join() {
    Pid<Integer> member = cluster.await(member(0).start(Placement.NEAR_CALLER));
    cluster.run(0, _ -> group(0).join(member));
    member(0).send(0);
    cluster.simulation().runFor(ofSeconds(1));
    var _ = member(0).moveTo("n1");
    cluster.simulation().runFor(ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void itDoesNotOvertakeAnEarlierMessageByName(int node) {
    cluster.run(
        node,
        self -> {
          member(node).send(1);
          cluster.join(self, group(node).publish(2));
          var _ = group(node).publish(3);
        });
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(handled).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void norIfItsSenderHasEndedMeanwhile(int node) {
    cluster.run(
        node,
        _ -> {
          member(node).send(1);
          var _ = group(node).publish(2);
        });
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(handled).containsExactly(1, 2);
  }

  @Test
  void itDoesNotWaitForTheMessagesOfAnotherSender() {
    cluster.run(2, _ -> member(2).send(1));
    cluster.run(2, self -> cluster.join(self, group(2).publish(2)));
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(handled).containsExactly(2, 1);
  }

  private Kept<Integer> member(int seenFrom) {
    return cluster.node(seenFrom).kept("member", "main");
  }

  private ProcessGroup<Integer> group(int seenFrom) {
    return cluster.node(seenFrom).state().group("members", Integer.class);
  }

  private final class Member implements Behavior<Integer> {
    @Override
    public void onMessage(Context<Integer> self, Integer message) {
      if (message == 0) {
        self.onComplete(new CompletableFuture<Boolean>(), _ -> {});
      } else {
        handled.add(message);
      }
    }
  }
}
