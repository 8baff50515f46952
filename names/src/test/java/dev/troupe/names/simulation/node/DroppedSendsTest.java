package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.names.Name;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who hears of a send by name that reaches nobody. The name's holder is on n1. */
class DroppedSendsTest {
  record Unregistered() {}

  private final List<Object> heard = new ArrayList<>();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, _ -> {});
  private final Pid<Object> holder = cluster.node(1).processes().spawn(new Listener());

  @BeforeEach
  void register() {
    cluster.await(client(1).register(holder));
  }

  @Test
  void oneThatCannotBeEncodedFiresTheSendersMonitorOfTheName() {
    cluster.run(
        0,
        self -> {
          self.monitor(client(0));
          List.of(1, new Unregistered(), 3).forEach(client(0)::send);

          assertThat(self.receiveSignal(_ -> true, ofSeconds(1))).isPresent();
        });
  }

  @Test
  void oneThatCannotBeEncodedFiresTheReceiversMonitorOfTheSenderBeforeTheNextArrives() {
    cluster.run(
        0,
        self -> {
          cluster.join(self, client(0).whereIs()).orElseThrow().send(self.pid());
          self.processes().sleep(ofSeconds(1));
          List.of(1, new Unregistered(), 3).forEach(client(0)::send);
          self.processes().sleep(ofSeconds(1));

          assertThat(heard).containsExactly(1, Reason.NO_CONNECTION, 3);
        });
  }

  @Test
  void aThreadsFiresTheMonitorsOfTheNameOnItsNodeAndNoOthers() {
    CompletableFuture<Reason> elsewhere = cluster.node(2).processes().whenDown(client(2));
    CompletableFuture<Reason> ofThePid =
        cluster.node(0).processes().whenDown(cluster.await(client(0).whereIs()).orElseThrow());
    CompletableFuture<?> watcher =
        cluster.spawn(
            0,
            self -> {
              self.monitor(client(0));
              var down = (Down) self.receiveSignal(_ -> true, ofSeconds(10)).orElseThrow();
              assertThat(down.reason()).isEqualTo(Reason.NO_PROCESS);
            });
    cluster.simulation().runFor(ofSeconds(1));
    cluster.await(client(1).unregister(holder));

    client(0).send("for nobody");

    cluster.await(watcher);
    cluster.simulation().runFor(ofSeconds(1));
    assertThat(elsewhere).isNotDone();
    assertThat(ofThePid).isNotDone();
  }

  @Test
  void aProcessesFiresItsOwnMonitorOfTheNameAndNoOthers() {
    CompletableFuture<Reason> ofAnother = cluster.node(0).processes().whenDown(client(0));

    cluster.run(
        0,
        self -> {
          self.monitor(client(0));
          self.processes().sleep(ofSeconds(1));
          cluster.join(self, client(1).unregister(holder));
          client(0).send("for nobody");

          assertThat(self.receiveSignal(_ -> true, ofSeconds(1))).isPresent();
        });

    assertThat(ofAnother).isNotDone();
  }

  @Test
  void aCallToOnesOwnNameFailsAtOnceThoughTheNameIsNotCached() {
    cluster.run(
        0,
        self -> {
          Name<Object> own = cluster.node(0).names().name("own", Object.class);
          cluster.join(self, own.register(self.pid()));

          assertThatThrownBy(() -> own.call(replyTo -> replyTo, ofSeconds(1)))
              .isInstanceOfSatisfying(
                  CallFailedException.class,
                  failure -> assertThat(failure.reason()).isEqualTo(Reason.CALLING_SELF));
        });
  }

  private Name<Object> client(int node) {
    return cluster.node(node).names().name("desk", Object.class);
  }

  /** Monitors the pids that it is sent, and notes all else. */
  private final class Listener implements Behavior<Object> {
    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message instanceof Pid<?> pid) {
        self.monitor(pid);
      } else {
        heard.add(message);
      }
    }

    @Override
    public void onDown(Context<Object> self, Down down) {
      heard.add(down.reason());
    }
  }
}
