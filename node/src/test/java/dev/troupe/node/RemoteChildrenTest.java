package dev.troupe.node;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.Factory;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Children.State;
import dev.troupe.process.supervision.Restart;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** R9: a deploy does not end a transient child for good (S30), wherever that child lives. */
class RemoteChildrenTest {
  private static final Factory<String, String> ROOM =
      new Factory<>("room", String.class, String.class);
  private static final Factory<String, String> SESSION =
      new Factory<>("session", String.class, String.class);

  @TempDir Path temporary;
  @AutoClose private final InJvmCluster nodes = new InJvmCluster();
  private final CountDownLatch twoStarts = new CountDownLatch(2);

  @BeforeEach
  void startNodes() {
    nodes.init(temporary.resolve("cluster"), 3).startAll();
    for (Node node : nodes) {
      node.awaitReady(ofMinutes(1));
      node.cluster().define(ROOM, _ -> (_, _) -> {});
      node.cluster().define(SESSION, role -> session(node, role));
    }
  }

  /** The control. */
  @Test
  void aLocalChildComesBackAfterTheNodeOfItsRoomHasStopped() throws Exception {
    assertThatItComesBack("n0", "linked", 2);
  }

  @Test
  void aRemoteChildComesBackAfterTheNodeOfItsRoomHasStopped() throws Exception {
    assertThatItComesBack("n1", "linked", 2);
  }

  @Test
  void aRemoteChildComesBackAfterItsOwnNodeHasStopped() throws Exception {
    assertThatItComesBack("n1", "alone", 1);
  }

  /** The supervisors of a node are stopped before its other processes are. */
  @Test
  void aRemoteChildComesBackAfterItHasEndedWithATreeOfItsOwnNode() throws Exception {
    assertThatItComesBack("n1", "linked to a tree", 1);
  }

  @Test
  void aRemoteChildThatShutsItselfDownStaysDown() {
    Supervisor root = supervise("n1", "alone");

    @SuppressWarnings("unchecked")
    var child = (Pid<String>) root.children().join().listed().getFirst().pid();
    Objects.requireNonNull(child).send("done");

    await().until(() -> root.children().join().listed().getFirst().state() == State.STOPPED);
    assertThat(twoStarts.getCount()).isOne();
  }

  /** R14. */
  @Test
  void aRemoteStartThatFailsInACallToALostNodeIsALoss() {
    Cluster cluster = nodes.getFirst().cluster();

    assertThatExceptionOfType(CallFailedException.class)
        .isThrownBy(() -> cluster.start("n1", SESSION, "cut off", ofSeconds(5)))
        .matches(failure -> failure.isLoss() && failure.reason() instanceof Reason.Crashed);
  }

  private void assertThatItComesBack(String firstHome, String firstRole, int stopped)
      throws Exception {
    Supervisor root = supervise(firstHome, firstRole);
    Thread.sleep(500);

    nodes.get(stopped).close();

    boolean isBack = twoStarts.await(10, SECONDS);
    assertThat(isBack).as("it is back: %s", root.children().join()).isTrue();
  }

  private Supervisor supervise(String firstHome, String firstRole) {
    Node home = nodes.getFirst();
    ChildSpec.Starter starter =
        self -> {
          boolean isFirst = twoStarts.getCount() == 2;
          return home.cluster()
              .start(
                  self,
                  isFirst ? firstHome : "n0",
                  SESSION,
                  isFirst ? firstRole : "alone",
                  SpawnOptions.LINKED,
                  ofSeconds(5));
        };
    var child = ChildSpec.of("session", starter).withRestart(Restart.TRANSIENT);
    return home.supervise(SupervisorSpec.of("root", Strategy.ONE_FOR_ONE, child));
  }

  private Behavior<String> session(Node node, String role) {
    return new Behavior<>() {
      @Override
      public void onStart(Context<String> self) {
        twoStarts.countDown();
        if (role.equals("linked")) {
          Pid<String> room = node.cluster().start("n2", ROOM, "", ofSeconds(5));
          self.link(room);
        } else if (role.equals("linked to a tree")) {
          self.link(node.supervise(SupervisorSpec.of("rooms", Strategy.ONE_FOR_ONE)).pid());
        } else if (role.equals("cut off")) {
          throw new CallFailedException("The call to a room", Reason.NO_CONNECTION);
        }
      }

      @Override
      public void onMessage(Context<String> self, String message) {
        self.stop(Reason.SHUTDOWN);
      }
    };
  }
}
