package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No sender waits for more than a second while an account on n1 tries to move or to passivate. */
class TriesTest {
  private static final Duration A_TRY = ofMillis(1100);

  private final List<String> events = new ArrayList<>();
  private final CompletableFuture<Boolean> work = new CompletableFuture<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 5, node -> node.names().keepAlive("account", _ -> new Account()));
  private final Pid<String> first = cluster.await(account(0).start(Placement.on("n1")));
  private final CompletableFuture<Reason> down = cluster.node(0).processes().whenDown(first);

  @ParameterizedTest
  @ValueSource(strings = {"move", "stop", "drain"})
  void aTryIsCalledOffAndTheNextBeginsWhenTheWorkIsDone(String how) {
    send(0, "work", ofMillis(100));
    var _ =
        switch (how) {
          case "move" -> account(0).moveTo("n2");
          case "stop" -> account(0).stop();
          default -> cluster.node(1).drain();
        };
    cluster.simulation().runFor(ofMillis(100));

    send(0, "waits for the try", A_TRY);
    send(3, "does not wait", ofMillis(50));
    assertThat(events).containsExactly("work", "waits for the try", "does not wait");

    work.complete(true);
    cluster.simulation().runFor(ofMillis(100));
    assertThat(down).isCompletedWithValue(how.equals("stop") ? Reason.SHUTDOWN : Kept.MOVED);
  }

  /** N93. */
  @Test
  void aSlowNodeDelaysTheMoveAndNoOtherSender() {
    send(3, "cached", ofMillis(100));
    cluster.node(3).simulated().holdUp(NamesProtocol.NAME, ofSeconds(2));
    var _ = account(0).moveTo("n2");
    cluster.simulation().runFor(ofMillis(100));

    send(0, "hello", A_TRY);
    assertThat(events).containsExactly("cached", "hello");
    assertThat(down).isNotDone();

    cluster.simulation().runFor(ofSeconds(1));
    assertThat(down).isCompletedWithValue(Kept.MOVED);
  }

  /** N57. */
  @Test
  void aMessageThatHasWaitedThroughACutIsLetInBeforeItsTimeIsUp() {
    send(0, "work", ofMillis(100));
    var network = cluster.simulation().network();
    var cut = network.cut(List.of(List.of(cluster.machine(2)), List.of(cluster.machine(1))));
    cluster.simulation().runFor(ofSeconds(5));
    send(2, "hello", ofSeconds(7));
    cut.heal();
    var _ = account(0).moveTo("n3");
    cluster.simulation().runFor(ofSeconds(3));

    assertThat(events).containsExactly("work", "hello");
  }

  @ParameterizedTest
  @ValueSource(strings = {"loop", "poll"})
  void workThatGoesOnWithoutShrinkingEndsAfterTheStopTimeout(String how) {
    send(0, how, ofMillis(100));
    var _ = cluster.node(1).drain();

    cluster.simulation().runFor(ofSeconds(29));
    assertThat(down).isNotDone();
    cluster.simulation().runFor(ofSeconds(8));
    assertThat(down).isCompletedWithValue(how.equals("loop") ? Reason.KILLED : Kept.UNFINISHED);
  }

  @Test
  @KnownBug("N3030")
  void aMessageHasItsFateInTimeBesideALongPoll() {
    send(0, "poll", ofMillis(100));
    var _ = cluster.node(1).drain();

    for (int step = 0; !down.isDone(); step++) {
      send(0, "job " + step, ofMillis(100));
      if (step >= 149 && !down.isDone()) {
        assertThat(events.contains("job " + (step - 149))).as("handled within 15 s").isTrue();
      }
    }
  }

  @Test
  void aBacklogByNameIsWorkedOffUnderAFasterStreamByPid() {
    for (int i = 0; i < 60; i++) {
      account(0).send("toil");
    }
    cluster.simulation().runFor(ofMillis(100));
    var _ = cluster.node(1).drain();
    for (int second = 0; second < 120 && !down.isDone(); second++) {
      first.send("cheap");
      first.send("cheap");
      cluster.simulation().runFor(ofSeconds(1));
    }

    assertThat(down).isCompletedWithValue(Kept.MOVED);
    assertThat(events).filteredOn("toil"::equals).hasSize(60);
  }

  @Test
  void aStopAfterASlowSaveIsCalledOffAndTheProcessSavesAgain() {
    send(0, "rest", ofMillis(200));

    send(0, "change", A_TRY);
    assertThat(events).containsExactly("rest", "saving", "change");

    assertThat(cluster.await(down)).isEqualTo(Reason.NORMAL);
    assertThat(events).containsExactly("rest", "saving", "change", "saving");
  }

  @Test
  void aSenderDoesNotWaitForAPassivationAndThenAgainForAMove() {
    send(0, "rest", ofMillis(200));
    send(0, "change", ofMillis(800));
    var _ = account(0).moveTo("n2");
    cluster.simulation().runFor(ofMillis(300));

    assertThat(events).containsExactly("rest", "saving", "change");
  }

  /** N115. */
  @Test
  void anAskByItsOwnNameDoesNotOvertakeItsSendThatGoesToTheSuccessor() {
    send(0, "work", ofMillis(100));
    var _ = cluster.node(1).drain();
    cluster.simulation().runFor(ofSeconds(20));
    first.send("write to yourself");
    cluster.simulation().runFor(ofSeconds(2));
    work.complete(true);
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(events).containsExactly("work", "write to yourself", "sent", "asked");
  }

  private void send(int from, String message, Duration thenWait) {
    account(from).send(message);
    cluster.simulation().runFor(thenWait);
  }

  private Kept<String> account(int seenFrom) {
    return cluster.node(seenFrom).kept("account", "main");
  }

  private final class Account implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String message) {
      events.add(message);
      switch (message) {
        case "work" -> self.onComplete(work, _ -> {});
        case "toil" -> self.processes().sleep(ofSeconds(1));
        case "poll" -> self.onComplete(Delay.of(self, 100), _ -> onMessage(self, "poll"));
        case "loop" -> {
          self.processes().sleep(ofMillis(100));
          self.continueWith("loop");
        }
        case "write to yourself" -> {
          account(1).send("sent");
          self.<String, Boolean>ask(account(1), _ -> "asked", ofSeconds(1), _ -> {});
        }
        case "rest" -> self.idleTimeout(ofMillis(100));
        default -> {}
      }
    }

    @Override
    public void onIdle(Context<String> self) {
      events.add("saving");
      self.onComplete(Delay.of(self, 3000), _ -> self.stop());
    }
  }
}
