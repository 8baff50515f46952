package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.troupe.names.Kept;
import dev.troupe.names.Name;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.suite.Deadlines;
import dev.troupe.suite.Suite;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** N71. A process monitors a name that its node has not cached, and then ends the holder by pid. */
class MonitorThenSendTest {
  private final List<String> handled = new ArrayList<>();
  private final List<Reason> downs = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 3, node -> node.names().keepAlive("room", _ -> new Room()));
  private final Pid<String> room = cluster.await(room(2).start(Placement.on("n0")));

  @Test
  void theMonitorSeesACrashThatALaterMessageCauses() {
    act(
        self -> {
          self.monitor(room(2));
          room.send("crash");
        });

    assertThat(downs).singleElement().isInstanceOf(Reason.Crashed.class);
  }

  @Test
  void itSeesALaterKill() {
    act(
        self -> {
          self.monitor(room(2));
          self.kill(room);
        });

    assertThat(downs).containsExactly(Reason.KILLED);
  }

  @Test
  void itDoesSoBehindAnEarlierMessageByTheName() {
    act(
        self -> {
          room(2).send("first");
          self.monitor(room(2));
          room(2).send("second");
          room.send("crash");
        });

    assertThat(handled).containsExactly("first", "second");
    assertThat(downs).singleElement().isInstanceOf(Reason.Crashed.class);
  }

  @Test
  void theHolderOfARegisteredNameIsSeenToEndNormally() {
    cluster.await(name(0).register(cluster.node(0).processes().spawn(new Room())));
    Pid<String> job = cluster.await(name(2).whereIs()).orElseThrow();
    act(
        self -> {
          self.monitor(name(2));
          job.send("stop");
        });

    assertThat(downs).containsExactly(Reason.NORMAL);
  }

  @Test
  void aMonitorThatIsCancelledOrFindsNobodyHoldsNothingBack() {
    act(
        self -> {
          self.monitor(room(2)).cancel();
          self.monitor(name(2));
          room.send("note");
        });

    assertThat(handled).containsExactly("note");
    assertThat(downs).containsExactly(Reason.NO_PROCESS);
  }

  @Test
  void aMonitorIsNoLastMessageOfAProcessThatEnds() {
    var _ = cluster.simulation().network().isolate(cluster.machine(2));
    act(
        self -> {
          var _ = self.processes().whenDown(room(2));
          self.stop();
        });
    CompletableFuture<?> left = cluster.node(2).whenOutboxesAreEmpty();
    cluster.simulation().runFor(ofMillis(100));

    assertThat(left).isDone();
  }

  @Test
  void theWhenDownOfAProcessThatEndsAtOnceSeesTheCrash() {
    act(
        self -> {
          var _ = self.processes().whenDown(room(2)).thenAccept(downs::add);
          room.send("crash");
          self.stop();
        });
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(downs).singleElement().isInstanceOf(Reason.Crashed.class);
  }

  @Test
  void soDoesThatOfACallbackThatIsNoProcess() {
    cluster.await(
        room(2)
            .whereIs()
            .thenRun(
                () -> {
                  var _ = cluster.node(2).processes().whenDown(room(2)).thenAccept(downs::add);
                  room.send("crash");
                }));
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(downs).singleElement().isInstanceOf(Reason.Crashed.class);
  }

  /** N80. Each name that keeps a place makes a question, and each answer a look at every send. */
  @Test
  @Deadlines
  void thousandsOfMonitorsDoNotHoldUpSendsToThousandsOfBystanders() {
    assertTimeoutPreemptively(Suite.deadline(ofSeconds(60)), this::sendBesideThousandsOfMonitors);
  }

  private void sendBesideThousandsOfMonitors() {
    List<Pid<String>> bystanders = new ArrayList<>();
    for (int i = 0; i < 4000; i++) {
      Kept<String> bystander = cluster.node(2).kept("room", "bystander" + i);
      var _ = bystander.start(Placement.on("n0")).thenAccept(bystanders::add);
      cluster.simulation().runFor(ofMillis(1));
    }
    cluster.simulation().runFor(ofSeconds(5));
    act(
        self -> {
          for (int i = 0; i < 4000; i++) {
            self.monitor(cluster.node(2).names().name("free" + i, String.class));
          }
          bystanders.forEach(it -> it.send("note"));
        });

    assertThat(handled).hasSize(4000);
  }

  @Test
  void theLastOfVeryManyMonitorsSeesACrashToo() {
    act(
        self -> {
          for (int i = 0; i < 1024; i++) {
            self.monitor(cluster.node(2).kept("room", "other" + i));
          }
          self.monitor(room(2));
          room.send("crash");
        });

    assertThat(downs).singleElement().isInstanceOf(Reason.Crashed.class);
  }

  private void act(Consumer<Context<String>> action) {
    var _ =
        cluster
            .node(2)
            .processes()
            .spawn(
                new Behavior<String>() {
                  @Override
                  public void onStart(Context<String> self) {
                    action.accept(self);
                  }

                  @Override
                  public void onMessage(Context<String> self, String message) {}

                  @Override
                  public void onDown(Context<String> self, Down down) {
                    downs.add(down.reason());
                  }
                });
    cluster.simulation().runFor(ofSeconds(1));
  }

  private Kept<String> room(int seenFrom) {
    return cluster.node(seenFrom).kept("room", "main");
  }

  private Name<String> name(int seenFrom) {
    return cluster.node(seenFrom).names().name("job", String.class);
  }

  private final class Room implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String message) {
      switch (message) {
        case "crash" -> throw new IllegalStateException("on purpose");
        case "stop" -> self.stop();
        default -> handled.add(message);
      }
    }
  }
}
