package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.time.ProcessTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** N75. A node that is cut off uses a name, and another node then stops the process. */
class UnwantedSearchTest {
  private static final int CUT_OFF = 4;

  private final List<String> handled = new ArrayList<>();
  private final List<CompletableFuture<?>> results = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          5,
          node -> node.names().<String>keepAlive("room", _ -> (_, text) -> handled.add(text)));

  @Test
  void aMonitorThatHasFiredStartsNothing() {
    assertThat(runsAfter(this::awaitAMonitor)).isFalse();
  }

  @Test
  void aCancelledMonitorStartsNothing() {
    assertThat(runsAfter(() -> spawn(self -> self.monitor(room(CUT_OFF)).cancel()))).isFalse();
  }

  @Test
  void theMessageOfAKilledSenderGoesOn() {
    assertThat(runsAfter(() -> kill(_ -> room(CUT_OFF).send("last")))).isTrue();
    assertThat(handled).containsExactly("last");
  }

  @Test
  void onceItIsDroppedItStartsNothing() {
    assertThat(runsAfter(() -> killAndDrop(_ -> results.add(room(CUT_OFF).sendTracked("lost")))))
        .isFalse();
    assertThat(results.getFirst()).isCompletedExceptionally();
  }

  @Test
  void norOnceThatOfAnUnwatchedSenderHasHadItsFullTime() {
    Runnable uses =
        () -> {
          kill(_ -> results.add(room(CUT_OFF).sendTracked("lost")));
          cluster.simulation().runFor(ofSeconds(11));
        };

    assertThat(runsAfter(uses)).isFalse();
    assertThat(results.getFirst()).isCompletedExceptionally();
  }

  @Test
  void theReachOfAKilledCallerStartsNothing() {
    assertThat(runsAfter(() -> kill(this::reach))).isFalse();
    assertThat(results.getFirst()).isCompletedExceptionally();
  }

  @Test
  void aMessageThatJoinsAnUnwantedSearchIsDelivered() {
    Runnable uses =
        () -> {
          killAndDrop(_ -> room(CUT_OFF).send("lost"));
          awaitAMonitor();
          room(CUT_OFF).send("wanted");
        };

    assertThat(runsAfter(uses)).isTrue();
    assertThat(handled).containsExactly("wanted");
  }

  @Test
  void aReachThatJoinsAnUnwantedOneSucceeds() {
    Runnable uses =
        () -> {
          kill(this::reach);
          spawn(this::reach);
        };

    assertThat(runsAfter(uses)).isTrue();
    assertThat(results.getLast()).isCompleted();
  }

  @Test
  void theUsesOfAProcessThatEndsNormallyGoOn() {
    Consumer<Context<String>> uses =
        self -> {
          room(CUT_OFF).send("last");
          reach(self);
          self.stop();
        };

    assertThat(runsAfter(() -> spawn(uses))).isTrue();
    assertThat(handled).containsExactly("last");
    assertThat(results.getFirst()).isCompleted();
  }

  private boolean runsAfter(Runnable uses) {
    cluster.await(room(0).start(Placement.on(cluster.node(0).processes().id().name())));
    var cut = cluster.simulation().network().isolate(cluster.machine(CUT_OFF));
    cluster.simulation().runFor(ofSeconds(4));
    uses.run();
    assertThat(cluster.await(room(0).stop())).isTrue();
    cut.heal();
    cluster.simulation().runFor(ofSeconds(20));
    return cluster.await(room(0).whereIs()).isPresent();
  }

  private void awaitAMonitor() {
    cluster.await(cluster.node(CUT_OFF).processes().whenDown(room(CUT_OFF)));
  }

  private void reach(Context<String> self) {
    results.add(room(CUT_OFF).reach());
  }

  /** It is the watch that cuts the look-up short. */
  private void killAndDrop(Consumer<Context<String>> send) {
    var _ = cluster.node(CUT_OFF).processes().whenDown(kill(send));
    cluster.simulation().runFor(ProcessTiming.AFTER_THE_END.plusMillis(10));
  }

  private Pid<String> kill(Consumer<Context<String>> use) {
    Pid<String> pid = spawn(use);
    cluster.node(CUT_OFF).processes().kill(pid);
    cluster.simulation().runFor(ofMillis(1));
    return pid;
  }

  private Pid<String> spawn(Consumer<Context<String>> use) {
    Pid<String> pid =
        cluster
            .node(CUT_OFF)
            .processes()
            .spawn(
                new Behavior<String>() {
                  @Override
                  public void onStart(Context<String> self) {
                    use.accept(self);
                  }

                  @Override
                  public void onMessage(Context<String> self, String message) {}
                });
    cluster.simulation().runFor(ofMillis(1));
    return pid;
  }

  private Kept<String> room(int seenFrom) {
    return cluster.node(seenFrom).kept("room", "main");
  }
}
