package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A process that quotes its bad input in its reason is given up. Its node must run on. */
class LongReasonTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node -> {
            Behavior<String> parser =
                (self, input) -> self.stop(new Reason.Failed("cannot parse " + input));
            node.names().keepAlive("parser", _ -> parser);
          });

  @Test
  void aShortReasonIsToldToAllWhoAsk() {
    giveUpAndAsk("x".repeat(100));
  }

  /** N14. */
  @Test
  @KnownBug("N14")
  void soIsOneOfAMegabyte() {
    giveUpAndAsk("x".repeat(1 << 20));
  }

  private void giveUpAndAsk(String input) {
    cluster.await(parser(0).start(Placement.NEAR_CALLER));
    for (int failure = 0; failure < 4; failure++) {
      parser(0).send(input);
      cluster.simulation().runFor(ofMillis(100));
    }

    List<CompletableFuture<Optional<Pid<String>>>> answers =
        Stream.generate(() -> parser(1).whereIs()).limit(100).toList();
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(answers).allSatisfy(it -> assertThat(it).isCompletedWithValue(Optional.empty()));
  }

  private Kept<String> parser(int seenFrom) {
    return cluster.node(seenFrom).kept("parser", "main");
  }
}
