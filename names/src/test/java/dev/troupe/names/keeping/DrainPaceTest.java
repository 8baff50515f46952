package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** N13. A drain stops its processes no faster than their heirs start them. */
class DrainPaceTest {
  private static final int COUNT = 20_000;

  private int running;
  private int mostDown;
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 3, node -> node.names().keepAlive("room", _ -> new Room()));

  @Test
  @KnownBug("N13")
  void slowHeirsSlowTheDrainDown() {
    cluster.await(
        CompletableFuture.allOf(
            IntStream.range(0, COUNT)
                .mapToObj(id -> cluster.node(0).kept("room", "" + id).start(Placement.NEAR_CALLER))
                .toArray(CompletableFuture<?>[]::new)));
    cluster.simulation().runFor(ofSeconds(1));

    // A simulated step takes no time, so slow packets stand in for heirs that are short of CPU.
    var _ = cluster.simulation().network().delay(cluster.machine(1), ofMillis(50));
    var _ = cluster.simulation().network().delay(cluster.machine(2), ofMillis(50));
    cluster.await(cluster.node(0).drain());

    assertThat(mostDown).as("how many ran nowhere at one time").isLessThan(COUNT / 4);
  }

  private final class Room implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      running++;
    }

    @Override
    public void onMessage(Context<String> self, String message) {}

    @Override
    public void onStop(Context<String> self, Reason reason) {
      running--;
      mostDown = Math.max(mostDown, COUNT - running);
    }
  }
}
