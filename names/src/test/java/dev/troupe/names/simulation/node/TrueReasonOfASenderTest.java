package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Placement;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * O1. With no fault at all, a process on n0 sends to a kept process that is just being stopped on
 * n1, and ends. Its watcher is another process on n1, and must get the true reason.
 */
class TrueReasonOfASenderTest {
  private Duration saving = Duration.ZERO;
  private final List<Reason> told = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 5, node -> node.names().keepAlive("room", _ -> new Room()));

  @Test
  void aMonitorGetsItWhileTheReceiverStopsQuickly() {
    saving = ofMillis(500);

    sendAndEnd(false);

    assertThat(told).containsExactly(Reason.NORMAL);
  }

  @Test
  @KnownBug("O1")
  void aMonitorGetsItWhileTheReceiverStopsSlowly() {
    saving = ofMillis(1500);

    sendAndEnd(false);

    assertThat(told).containsExactly(Reason.NORMAL);
  }

  @Test
  @KnownBug("O1")
  void aLinkedProcessOutlivesANormalEndWhileTheReceiverStopsSlowly() {
    saving = ofMillis(1500);

    Pid<Object> watcher = sendAndEnd(true);

    assertThat(cluster.node(1).processes().isAlive(watcher)).as("the linked process").isTrue();
  }

  private Pid<Object> sendAndEnd(boolean linked) {
    cluster.await(cluster.node(1).kept("room", "a").start(Placement.on("n1")));
    Pid<Object> sender =
        cluster
            .node(0)
            .processes()
            .spawn(
                (self, message) -> {
                  cluster.node(0).kept("room", "a").send(message);
                  self.stop();
                });
    cluster.await(cluster.node(0).names().name("sender", Object.class).register(sender));
    Pid<Object> there =
        cluster.await(cluster.node(1).names().name("sender", Object.class).whereIs()).orElseThrow();
    Pid<Object> watcher =
        cluster
            .node(1)
            .processes()
            .spawn(
                new Behavior<>() {
                  @Override
                  public void onMessage(Context<Object> self, Object message) {
                    if (linked) {
                      self.link(there);
                    } else {
                      self.monitor(there);
                    }
                  }

                  @Override
                  public void onDown(Context<Object> self, Down down) {
                    told.add(down.reason());
                  }
                });
    watcher.send("watch");
    cluster.node(1).kept("room", "a").stop();
    cluster.simulation().runFor(ofMillis(200));

    sender.send("last words");
    cluster.simulation().runFor(ofSeconds(10));
    return watcher;
  }

  private final class Room implements Behavior<Object> {
    @Override
    public void onMessage(Context<Object> self, Object message) {}

    @Override
    public void onStop(Context<Object> self, Reason reason) throws InterruptedException {
      self.processes().sleep(saving);
    }
  }
}
