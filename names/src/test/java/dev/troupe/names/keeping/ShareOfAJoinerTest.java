package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N91. A node that joins gets its share of the kept processes, although some moves fail. */
class ShareOfAJoinerTest {
  private static final int NODES = 3;
  private static final int ROOMS = 200;
  private static final int FAIR = ROOMS / (NODES + 1);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void othersGoInPlaceOfThoseWhoseMovesAreCalledOff(long seed) {
    var story = new Story(seed, id -> id % 4 == 0);

    story.assertThatItGetsItsShare(story.join());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aNodeThatIsTooSlowForItsFirstRoundsGetsItsShareLater(long seed) {
    var story = new Story(seed, _ -> false);

    Machine joiner = story.join();
    story.starve(joiner, 30);

    story.assertThatItGetsItsShare(joiner);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void control_everyMoveSucceeds(long seed) {
    var story = new Story(seed, _ -> false);

    story.assertThatItGetsItsShare(story.join());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aNodeThatHasRestartedGetsItsShareAgain(int secondsDown) {
    var story = new Story(1, _ -> false);
    Machine fourth = story.join();
    story.assertThatItGetsItsShare(fourth);

    fourth.kill();
    story.hosts.values().removeIf(fourth.name()::equals);
    story.cluster.simulation().runFor(ofSeconds(secondsDown));
    fourth.start();

    story.assertThatItGetsItsShare(fourth);
  }

  /** N2573. */
  @Test
  void aShareIsOfTheNodesThatHostTheKind() {
    var hosts = new HashMap<String, String>();
    var cluster =
        SimulatedCluster.start(
            1,
            6,
            node -> {
              String name = node.simulated().id().name();
              if (name.equals("n0") || name.equals("n1")) {
                node.names()
                    .<String>keepAlive(
                        "room",
                        id -> {
                          hosts.put(id, name);
                          return (_, _) -> {};
                        });
              }
            });
    cluster.machine(1).kill();
    cluster.simulation().runFor(ofSeconds(10));
    for (int id = 0; id < ROOMS; id++) {
      cluster.await(cluster.node(0).kept("room", "" + id).start(Placement.NEAR_CALLER));
    }

    cluster.machine(1).start();
    cluster.simulation().runFor(ofSeconds(60));

    assertThat(hosts.values()).filteredOn("n1"::equals).hasSizeBetween(90, 110);
  }

  private static final class Story {
    private final Map<Integer, String> hosts = new HashMap<>();
    private final IntPredicate isBusy;
    private final SimulatedCluster cluster;

    Story(long seed, IntPredicate isBusy) {
      this.isBusy = isBusy;
      var options = KeepAliveOptions.DEFAULT.withStopTimeout(ofSeconds(1));
      cluster =
          SimulatedCluster.start(
              seed, NODES, node -> node.names().keepAlive("room", Room::new, options));
      for (int id = 0; id < ROOMS; id++) {
        cluster.await(cluster.node(id % NODES).kept("room", "" + id).start(Placement.NEAR_CALLER));
      }
      cluster.simulation().runFor(ofSeconds(2));
    }

    /** Returns as the first process is stopped for the new node. */
    Machine join() {
      Machine joiner = cluster.simulation().join();
      cluster.simulation().runUntil(ofSeconds(60), () -> hosts.size() < ROOMS);
      return joiner;
    }

    /** Its thread of the names runs once a second, which is too seldom to win a name. */
    void starve(Machine machine, int seconds) {
      for (int second = 0; second < seconds; second++) {
        cluster
            .simulation()
            .after(
                ofMillis(second * 1_001L),
                () -> machine.node().holdUp(NamesProtocol.NAME, ofSeconds(1)));
      }
    }

    void assertThatItGetsItsShare(Machine joiner) {
      cluster.simulation().runFor(ofSeconds(60));

      assertThat(hosts).hasSize(ROOMS);
      assertThat(hosts.values().stream().filter(joiner.name()::equals).count())
          .as("the processes on the new node")
          .isBetween((long) FAIR - NODES, (long) FAIR + NODES);
    }

    /** A busy one waits for a callback that never comes, so its moves are called off. */
    private final class Room implements Behavior<String> {
      private final int id;

      Room(String id) {
        this.id = Integer.parseInt(id);
      }

      @Override
      public void onStart(Context<String> self) {
        hosts.put(id, self.pid().node().name());
        if (isBusy.test(id)) {
          self.onComplete(new CompletableFuture<String>(), _ -> {});
        }
      }

      @Override
      public void onMessage(Context<String> self, String message) {}

      @Override
      public void onStop(Context<String> self, Reason reason) {
        hosts.remove(id, self.pid().node().name());
      }
    }
  }
}
