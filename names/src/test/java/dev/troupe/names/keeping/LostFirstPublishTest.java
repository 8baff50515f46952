package dev.troupe.names.keeping;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.remote.RemoteProcesses;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.state.ProcessGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * N63. A process on n0 publishes a message that the member's node cannot read. The loss is
 * signalled in the same way whether or not that publish had to wait for the members.
 */
class LostFirstPublishTest {
  record Novelty() {}

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, _ -> {});
  private final Party publisher = new Party(0);
  private final Party member = new Party(1);

  @BeforeEach
  void join() {
    cluster.node(0).cluster().register(Novelty.class);
    member.run(self -> group(1).join(self.pid()));
  }

  @Test
  void aLinkFiresAtBothEnds() {
    publisher.run(self -> self.link(member.seenFrom(0)));
    publishANovelty();

    assertThat(member.heard).containsExactly("exit NO_CONNECTION", "after");
    assertThat(publisher.heard).containsExactly("exit NO_CONNECTION");
  }

  @Test
  void theMembersMonitorFires() {
    member.run(self -> self.monitor(publisher.seenFrom(1)));
    publishANovelty();

    assertThat(member.heard).containsExactly("down NO_CONNECTION", "after");
  }

  @Test
  void thePublishersMonitorFiresButNotABystanders() {
    var bystander = new Party(0);
    bystander.run(self -> self.monitor(member.seenFrom(0)));
    publisher.run(self -> self.monitor(member.seenFrom(0)));
    publishANovelty();

    assertThat(publisher.heard).containsExactly("down NO_CONNECTION");
    assertThat(bystander.heard).isEmpty();
  }

  @Test
  void soItIsForALaterPublish() {
    cluster.run(0, self -> cluster.join(self, group(0).publish("before")));
    publisher.run(self -> self.link(member.seenFrom(0)));
    publishANovelty();

    assertThat(member.heard).containsExactly("before", "exit NO_CONNECTION", "after");
    assertThat(publisher.heard).containsExactly("exit NO_CONNECTION");
  }

  private void publishANovelty() {
    publisher.run(
        _ -> {
          var _ = group(0).publish(new Novelty());
          var _ = group(0).publish("after");
        });
  }

  private ProcessGroup<Object> group(int seenFrom) {
    return cluster.node(seenFrom).state().group("members", Object.class);
  }

  private final class Party implements Behavior<Object> {
    final List<String> heard = new ArrayList<>();
    private final Pid<Object> pid;
    private Consumer<Context<Object>> next = _ -> {};

    Party(int node) {
      pid = cluster.node(node).processes().spawn(this);
      run(self -> self.trapExits(true));
    }

    void run(Consumer<Context<Object>> action) {
      next = action;
      pid.send(0);
      cluster.simulation().runFor(ofSeconds(2));
    }

    Pid<Object> seenFrom(int other) {
      return ((RemoteProcesses) cluster.node(other).cluster()).pidOf(pid.node(), pid.number());
    }

    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message instanceof String text) {
        heard.add(text);
      } else {
        next.accept(self);
      }
    }

    @Override
    public void onExit(Context<Object> self, Exit exit) {
      heard.add("exit " + exit.reason());
    }

    @Override
    public void onDown(Context<Object> self, Down down) {
      heard.add("down " + down.reason());
    }
  }
}
