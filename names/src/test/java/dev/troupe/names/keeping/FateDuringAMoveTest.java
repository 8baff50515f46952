package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.simulation.node.SimulatedCluster;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** N23. A fault that holds a move or a stop up earns its waiting messages no more time. */
class FateDuringAMoveTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1, 9, node -> node.names().<String>keepAlive("room", _ -> (_, _) -> {}));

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

  private void assertThatAMessageHasItsFateInTime() {
    cluster.simulation().runFor(ofMillis(100));
    CompletableFuture<?> fate = room(2).sendTracked("hello");
    cluster.simulation().runFor(ofSeconds(15));

    assertThat(fate).isDone();
  }

  private Kept<String> room(int seenFrom) {
    return cluster.node(seenFrom).kept("room", "a");
  }
}
