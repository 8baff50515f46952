package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * O4. Kept processes are stopped to give a new node its share, and only then does that turn out to
 * be slow. A simulated step takes no time, so slow packets stand in for a lack of CPU.
 */
class SlowNewNodeTest {
  @Test
  void aProcessThatIsGivenToASlowNewNodeRunsAgainWithinFiveSeconds() {
    for (long seed = 1; seed <= 5; seed++) {
      new Story(seed).joinWithALagOf(ofMillis(400));
    }
  }

  /** Its thread of the names runs once a second, which is too seldom to win a name. */
  @Test
  void soDoesOneThatItCannotEvenClaim() {
    for (long seed : new long[] {5, 20, 25}) {
      new Story(seed).joinAndStarve();
    }
  }

  @Test
  void soDoesOneThatADrainSendsThere() {
    for (long seed = 1; seed <= 25; seed++) {
      new Story(seed).drainWhileANewNodeStarves();
    }
  }

  @Test
  void control_theNewNodeIsQuick() {
    new Story(1).joinWithALagOf(ofMillis(10));
  }

  private static final class Story {
    private final Map<String, Long> stoppedAt = new HashMap<>();
    private final SimulatedCluster cluster;
    private long longest;

    Story(long seed) {
      cluster = SimulatedCluster.start(seed, 4, node -> node.names().keepAlive("room", Room::new));
    }

    void joinWithALagOf(Duration lag) {
      var _ = cluster.simulation().network().delay(join(), lag);
      assertThatAllRunAgainInTime();
    }

    void joinAndStarve() {
      starve(join());
      assertThatAllRunAgainInTime();
    }

    void drainWhileANewNodeStarves() {
      starve(join());
      var _ = cluster.node(0).drain();
      assertThatAllRunAgainInTime();
    }

    private void starve(Machine machine) {
      for (int second = 0; second < 17; second++) {
        cluster
            .simulation()
            .after(
                ofMillis(second * 1_001L),
                () -> machine.node().holdUp(NamesProtocol.NAME, ofSeconds(1)));
      }
    }

    /** Returns as the first process is stopped for the new node. */
    private Machine join() {
      for (int id = 0; id < 40; id++) {
        cluster.await(cluster.node(id % 4).kept("room", "" + id).start(Placement.NEAR_CALLER));
      }
      cluster.simulation().runFor(ofSeconds(2));
      Machine newcomer = cluster.simulation().join();
      cluster.simulation().runUntil(ofSeconds(60), () -> !stoppedAt.isEmpty());
      return newcomer;
    }

    private void assertThatAllRunAgainInTime() {
      cluster.simulation().runFor(ofSeconds(20));

      stoppedAt.values().forEach(this::ranNowhereSince);
      assertThat(Duration.ofNanos(longest))
          .as("the longest that a process ran nowhere")
          .isLessThanOrEqualTo(ofSeconds(5));
    }

    private void ranNowhereSince(long time) {
      longest = Math.max(longest, cluster.simulation().now() - time);
    }

    private final class Room implements Behavior<String> {
      private final String id;

      Room(String id) {
        this.id = id;
      }

      @Override
      public void onStart(Context<String> self) {
        if (stoppedAt.remove(id) instanceof Long since) {
          ranNowhereSince(since);
        }
      }

      @Override
      public void onMessage(Context<String> self, String message) {}

      @Override
      public void onStop(Context<String> self, Reason reason) {
        stoppedAt.put(id, cluster.simulation().now());
      }
    }
  }
}
