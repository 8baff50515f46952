package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An entity with a slow stop hook handles heavy jobs a little faster than they are sent. */
class BacklogOfAMoveTest {
  private static final int JOBS = 160;

  private final List<Reason> deaths = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 3, node -> node.names().keepAlive("clerk", _ -> new Clerk()));
  private final Kept<Bytes> clerk = cluster.node(0).kept("clerk", "a");
  private int handled;

  /** N52. */
  @Test
  void whatHasWaitedForAMoveDoesNotOverflowTheSuccessor() {
    cluster.await(clerk.start(Placement.on("n1")));
    var _ = cluster.node(1).drain();

    sendAndExpectAllHandled();
  }

  @Test
  void control_withNoMove() {
    cluster.await(clerk.start(Placement.on("n1")));

    sendAndExpectAllHandled();
  }

  private void sendAndExpectAllHandled() {
    cluster.run(
        0,
        self -> {
          for (int job = 0; job < JOBS; job++) {
            clerk.send(Bytes.copyOf(new byte[1_000_000]));
            self.processes().sleep(ofMillis(50));
          }
          self.processes().sleep(ofSeconds(20));
        });

    assertThat(handled).as("jobs handled, by runs that ended as %s", deaths).isEqualTo(JOBS);
  }

  private final class Clerk implements Behavior<Bytes> {
    @Override
    public void onStart(Context<Bytes> self) {
      var _ = self.processes().whenDown(self.pid()).thenAccept(deaths::add);
    }

    @Override
    public void onMessage(Context<Bytes> self, Bytes job) {
      self.processes().sleep(ofMillis(40));
      handled++;
    }

    @Override
    public void onStop(Context<Bytes> self, Reason reason) {
      self.processes().sleep(ofSeconds(8));
    }
  }
}
