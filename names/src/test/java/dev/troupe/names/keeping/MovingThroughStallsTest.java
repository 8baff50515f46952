package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.simulation.node.SimulatedCluster;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N954. */
class MovingThroughStallsTest {
  private static final int ENTITIES = 30;

  private final Set<Integer> unhandled = new HashSet<>();

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 3", "3, 5", "4, 5"})
  void movesLoseNoMessageWhileNodesStallInTurn(int seed, int nodes) {
    var cluster =
        SimulatedCluster.start(
            seed,
            nodes,
            node ->
                node.names()
                    .<Integer>keepAlive("box", _ -> (_, number) -> unhandled.remove(number)));
    var random = new Random(seed);
    int sent = 0;
    for (int stall = 0; stall < 10; stall++) {
      int stalled = stall % nodes;
      for (int step = 0; step < 300; step++) {
        if (step == 100) {
          cluster.machine(stalled).node().pause(ofMillis(1400));
        }
        var node = cluster.node((stalled + 1 + random.nextInt(nodes - 1)) % nodes);
        for (int each = 0; each < 3; each++) {
          unhandled.add(++sent);
          node.<Integer>kept("box", "" + random.nextInt(ENTITIES)).send(sent);
        }
        if (step % 2 == 0) {
          var _ =
              node.kept("box", "" + random.nextInt(ENTITIES)).moveTo("n" + random.nextInt(nodes));
        }
        cluster.simulation().runFor(ofMillis(10));
      }
    }
    cluster.simulation().runFor(ofSeconds(15));

    assertThat(unhandled).isEmpty();
  }
}
