package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** N19: a move lets no waiting message in to a process that will not handle it any more. */
class MovingWhilePassivatingTest {
  private final List<String> handled = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          5,
          node -> {
            var idle = KeepAliveOptions.DEFAULT.withIdleTimeout(ofMillis(500));
            node.names().keepAlive("idle", _ -> new SlowToStop(), idle);
            node.names().keepAlive("pondering", _ -> new SlowToDecide());
            node.names().keepAlive("quitting", _ -> new SlowToStop());
          });

  @Test
  void notToOneThatIsInTheStopHookOfItsPassivation() {
    assertMoveLosesNothing("idle", "hello");
  }

  @Test
  void norToOneThatIsAboutToStopInOnIdle() {
    assertMoveLosesNothing("pondering", "hello");
  }

  @Test
  void norToOneThatHasStoppedItself() {
    assertMoveLosesNothing("quitting", "quit");
  }

  /** The last message waits for so long that a move would let it in. */
  private void assertMoveLosesNothing(String kind, String first) {
    Kept<String> kept = cluster.node(0).kept(kind, "a");
    cluster.await(kept.start(Placement.on("n1")));
    cluster.run(0, _ -> kept.send(first));
    cluster.simulation().runFor(ofSeconds(2));
    var _ = kept.moveTo("n2");
    cluster.simulation().runFor(ofMillis(100));

    cluster.run(0, _ -> kept.send("last"));
    cluster.simulation().runFor(ofSeconds(15));

    assertThat(handled).containsExactly(first, "last");
  }

  private final class SlowToStop implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String text) {
      handled.add(text);
      if (text.equals("quit")) {
        self.stop();
      }
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      self.processes().sleep(ofSeconds(10));
    }
  }

  private final class SlowToDecide implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String text) {
      handled.add(text);
      self.idleTimeout(ofMillis(500));
    }

    @Override
    public void onIdle(Context<String> self) {
      self.processes().sleep(ofSeconds(10));
      self.stop();
    }
  }
}
