package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** N60. A process sends a message to a name that its node has not cached, and then stops that. */
class SendThenStopTest {
  private final List<String> handled = new ArrayList<>();
  private final CompletableFuture<Boolean> work = new CompletableFuture<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 3, node -> node.names().keepAlive("room", _ -> new Room()));

  @Test
  void aProcessThatWasNotRunningGetsTheMessageAndStaysStopped() {
    assertThat(cluster.await(sendAndStop())).isTrue();

    assertItHasEndedForGood();
  }

  @Test
  void soDoesOneThatWasBeingMoved() {
    cluster.await(room(0).start(Placement.NEAR_CALLER));
    room(0).send("work");
    cluster.simulation().runFor(ofMillis(100));
    var _ = room(0).moveTo("n1");
    cluster.simulation().runFor(ofMillis(10));
    CompletableFuture<Boolean> stopped = sendAndStop();
    cluster.simulation().runFor(ofMillis(10));
    work.complete(true);
    cluster.await(stopped);

    assertItHasEndedForGood();
  }

  @Test
  void theStopFailsIfTheMessageIsDroppedInACut() {
    var _ = cluster.simulation().network().isolate(cluster.machine(2));
    cluster.simulation().runFor(ofSeconds(5));
    CompletableFuture<Boolean> stopped = sendAndStop();
    cluster.simulation().runFor(ofSeconds(21));

    assertThat(stopped).isCompletedExceptionally();
  }

  private CompletableFuture<Boolean> sendAndStop() {
    List<CompletableFuture<Boolean>> stops = new ArrayList<>();
    cluster.run(
        2,
        _ -> {
          room(2).send("goodbye");
          stops.add(room(2).stop());
        });
    return stops.getFirst();
  }

  private void assertItHasEndedForGood() {
    cluster.simulation().runFor(ofSeconds(5));
    assertThat(handled).containsExactly("goodbye");
    assertThat(cluster.await(room(0).whereIs())).isEmpty();
  }

  private Kept<String> room(int seenFrom) {
    return cluster.node(seenFrom).kept("room", "main");
  }

  private final class Room implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String message) {
      if (message.equals("work")) {
        self.onComplete(work, _ -> {});
      } else {
        handled.add(message);
      }
    }
  }
}
