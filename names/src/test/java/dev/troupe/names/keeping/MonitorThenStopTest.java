package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N70. Somebody uses a name that its node has not cached, and then stops that. */
class MonitorThenStopTest {
  private final List<String> handled = new ArrayList<>();
  private final List<Reason> downs = new ArrayList<>();
  private final List<CompletableFuture<Boolean>> stops = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node -> node.names().<String>keepAlive("room", _ -> (_, text) -> handled.add(text)));

  @Test
  void theMonitorFiresAndTheProcessStaysStopped() {
    useAndStop(self -> self.monitor(room(2)));

    assertItHasEndedForGood();
    assertThat(downs).containsExactly(Reason.SHUTDOWN);
  }

  @Test
  void aCancelledMonitorDoesNotStartItAgain() {
    useAndStop(self -> self.monitor(room(2)).cancel());

    assertItHasEndedForGood();
    assertThat(downs).isEmpty();
  }

  @Test
  void neitherOfTwoStopsOvertakesTheMonitor() {
    useAndStop(
        self -> {
          self.monitor(room(2));
          stops.add(room(2).stop());
        });

    assertItHasEndedForGood();
    assertThat(downs).containsExactly(Reason.SHUTDOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 200, 400})
  void theSearchForAMonitorThatHasExpiredDoesNotStartItAgain(int millisAfterTheHeal) {
    var cut = cluster.simulation().network().isolate(cluster.machine(2));
    CompletableFuture<?> down = cluster.node(2).processes().whenDown(room(2));
    cluster.simulation().runFor(ofMillis(4500));
    assertThat(down).isDone();
    cut.heal();
    cluster.simulation().runFor(ofMillis(millisAfterTheHeal));
    useAndStop(_ -> {});

    assertItHasEndedForGood();
  }

  @Test
  void aCallbackThatIsNoProcessKeepsItsMessageAheadOfItsStop() {
    cluster.await(
        room(2)
            .whereIs()
            .thenRun(
                () -> {
                  room(2).send("goodbye");
                  stops.add(room(2).stop());
                }));

    assertItHasEndedForGood();
    assertThat(handled).containsExactly("goodbye");
  }

  private void useAndStop(Consumer<Context<String>> use) {
    var _ =
        cluster
            .node(2)
            .processes()
            .spawn(
                new Behavior<String>() {
                  @Override
                  public void onStart(Context<String> self) {
                    use.accept(self);
                    stops.add(room(2).stop());
                  }

                  @Override
                  public void onMessage(Context<String> self, String message) {}

                  @Override
                  public void onDown(Context<String> self, Down down) {
                    downs.add(down.reason());
                  }
                });
    cluster.simulation().runFor(ofMillis(1));
  }

  private void assertItHasEndedForGood() {
    cluster.simulation().runFor(ofSeconds(20));
    assertThat(stops).isNotEmpty().allSatisfy(stop -> assertThat(stop).isCompleted());
    assertThat(cluster.await(room(0).whereIs())).isEmpty();
  }

  private Kept<String> room(int seenFrom) {
    return cluster.node(seenFrom).kept("room", "main");
  }
}
