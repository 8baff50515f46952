package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** N23. A fault that holds a move or a stop up earns its waiting messages no more time. */
class FateDuringAMoveTest {
  private final List<String> handled = new ArrayList<>();
  private Duration stopHook = Duration.ZERO;
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 9, node -> node.names().keepAlive("room", _ -> new Room()));

  @Test
  void whenAThirdNodeIsSlowToAnswerItsRecall() {
    cluster.await(room(0).start(Placement.NEAR_CALLER));
    cluster.await(room(3).reach());
    cluster.node(3).simulated().holdUp(NamesProtocol.NAME, ofSeconds(25));
    var _ = room(0).moveTo("n1");

    assertThatAMessageHasItsFateInTime();
  }

  @Test
  void whenTheDisksHangDuringAStop() {
    cluster.await(room(0).start(Placement.NEAR_CALLER));
    IntStream.range(0, 9).forEach(node -> cluster.machine(node).hangDisk(ofSeconds(25)));
    var _ = room(0).stop();

    assertThatAMessageHasItsFateInTime();
  }

  /** N114. */
  @Test
  void whenItHasWaitedThroughACutAndItsSuccessorIsSlowToStart() {
    stopHook = ofSeconds(25);
    cluster.await(room(0).start(Placement.NEAR_CALLER));
    var cut = cluster.simulation().network().isolate(cluster.machine(2));
    cluster.simulation().runFor(ofSeconds(4));
    var _ = room(0).moveTo("n1");
    var late = room(2).ask(_ -> "late", ofSeconds(60));
    cluster.simulation().runFor(ofSeconds(6));
    cut.heal();
    var timely = room(3).ask(_ -> "timely", ofSeconds(60));

    cluster.simulation().runFor(ofSeconds(7));
    assertThat(late).isNotDone();
    cluster.simulation().runFor(ofSeconds(2));
    assertThat(late).isCompletedExceptionally();
    cluster.simulation().runFor(ofSeconds(12));
    assertThat(timely).as("it is never answered, but has not failed").isNotDone();
    assertThat(handled).containsExactlyInAnyOrder("late", "timely");
  }

  private void assertThatAMessageHasItsFateInTime() {
    cluster.simulation().runFor(ofMillis(100));
    CompletableFuture<?> fate = room(2).sendTracked("hello");
    cluster.simulation().runFor(ofSeconds(15));

    assertThat(fate).isDone();
  }

  private Kept<String> room(int seenFrom) {
    return cluster.node(seenFrom).kept("room", "a");
  }

  private final class Room implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String word) {
      handled.add(word);
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      if (stopHook.isPositive()) {
        self.processes().sleep(stopHook);
      }
    }
  }
}
