package dev.troupe.names.keeping;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Restart;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N64. Three supervised children on n0 are linked to a room. The limit is one restart in 5 s. */
class LinkedToAMoverTest {
  private static final KeepAliveOptions SHORT_STOP =
      KeepAliveOptions.DEFAULT.withStopTimeout(ofSeconds(2));

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node -> node.names().keepAlive("room", _ -> LinkedToAMoverTest::handle, SHORT_STOP));
  private final List<Pid<?>> children = new ArrayList<>();

  @Test
  void transientChildrenComeBackAfterItsMoveFromAnotherNode() {
    supervise(Restart.TRANSIENT, "n1");
    cluster.await(room().moveTo("n2"));

    assertThat(livingChildren()).isEqualTo(3);
  }

  @Test
  void andAfterItsMoveFromTheirOwn() {
    supervise(Restart.TRANSIENT, "n0");
    cluster.await(room().moveTo("n2"));

    assertThat(livingChildren()).isEqualTo(3);
  }

  @Test
  void permanentChildrenShareOneRestartAfterItsMoveFromAnotherNode() {
    supervise(Restart.PERMANENT, "n1");
    cluster.await(room().moveTo("n2"));

    assertThat(livingChildren()).isEqualTo(3);
  }

  @Test
  void andShareOneAfterItsMoveFromTheirOwn() {
    supervise(Restart.PERMANENT, "n0");
    cluster.await(room().moveTo("n2"));

    assertThat(livingChildren()).isEqualTo(3);
  }

  /** N77. The room ends as {@link Kept#UNFINISHED}, or is killed. */
  @ParameterizedTest
  @ValueSource(strings = {"poll", "block"})
  void alsoIfThatMoveRunsOutOfTime(String endlessWork) {
    supervise(Restart.PERMANENT, "n0");
    room().send(endlessWork);
    cluster.simulation().runFor(ofSeconds(1));
    cluster.await(room().moveTo("n2"));

    assertThat(livingChildren()).isEqualTo(3);
  }

  @Test
  void transientChildrenStayDownIfItIsStoppedOnTheirOwnNode() {
    supervise(Restart.TRANSIENT, "n0");
    cluster.await(room().stop());

    assertThat(livingChildren()).isZero();
  }

  private static void handle(Context<Object> self, Object message) {
    if (message.equals("poll")) {
      self.onComplete(new CompletableFuture<>(), _ -> {}, _ -> {});
    } else {
      self.processes().sleep(ofSeconds(60));
    }
  }

  private void supervise(Restart restart, String home) {
    Pid<Object> room = cluster.await(room().start(Placement.on(home)));
    ChildSpec[] specs = new ChildSpec[3];
    for (int index = 0; index < specs.length; index++) {
      specs[index] = ChildSpec.worker("child" + index, () -> new Child(room)).withRestart(restart);
    }
    var _ =
        cluster.spawn(
            0,
            self -> {
              self.trapExits(true);
              Supervisor.startLinked(self, SupervisorSpec.of("all", Strategy.ONE_FOR_ONE, specs));
              self.processes().sleep(ofSeconds(60));
            });
    assertThat(livingChildren()).isEqualTo(3);
  }

  private long livingChildren() {
    cluster.simulation().runFor(ofSeconds(3));
    return children.stream().filter(cluster.node(0).processes()::isAlive).count();
  }

  private Kept<Object> room() {
    return cluster.node(0).kept("room", "lobby");
  }

  private final class Child implements Behavior<Object> {
    private final Pid<Object> room;

    Child(Pid<Object> room) {
      this.room = room;
    }

    @Override
    public void onStart(Context<Object> self) {
      if (children.size() < 3) { // For their successors, that pid is out of date.
        self.link(room);
      }
      children.add(self.pid());
    }

    @Override
    public void onMessage(Context<Object> self, Object message) {}
  }
}
