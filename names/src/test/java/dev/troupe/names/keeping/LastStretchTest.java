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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * N58. A process whose work never ends is moved, and so runs into its stop timeout. It needs a
 * second for a note, and one is sent just before its time is up.
 */
class LastStretchTest {
  private final List<Object> saved = new ArrayList<>();
  private Consumer<Runnable> later = _ -> {};

  /** The last try comes at a random time. */
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSenderIsNotLetInJustBeforeTheTimeIsUp(long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.start(seed, 3, node -> node.names().keepAlive("slow", _ -> new Slow()));
    later = task -> cluster.simulation().after(ofSeconds(1), task);
    Kept<Object> slow = cluster.node(0).kept("slow", "main");
    Pid<Object> holder = cluster.await(slow.start(Placement.NEAR_CALLER));
    slow.send("work");
    cluster.simulation().runFor(ofMillis(100));
    var _ = slow.moveTo("n1");
    cluster.simulation().runFor(ofMillis(29_200));
    cluster.run(
        0,
        _ -> {
          slow.send(1);
          holder.send("queued behind the note, so that its sender is in a hurry");
        });
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(saved).containsExactly(1);
  }

  private final class Slow implements Behavior<Object> {
    @Override
    public void onMessage(Context<Object> self, Object message) {
      var done = new CompletableFuture<Boolean>();
      if (message instanceof Integer) {
        later.accept(() -> done.complete(true));
      }
      self.onComplete(done, _ -> saved.add(message));
    }
  }
}
