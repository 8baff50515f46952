package dev.troupe.names.keeping;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Escalation;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** N3, whatever the speed of the machine. */
class KindSweepTest {
  private static final int COUNT = 3_000;
  private static final int LIMIT = 10;

  private final List<KeepAlive<String>> kinds = new ArrayList<>();
  private final List<String> givenUp = new ArrayList<>();
  private int running = COUNT;
  private int mostInAStep;
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node -> {
            Pid<Escalation> owner = node.processes().spawn((_, it) -> givenUp.add(it.id()));
            Behavior<String> session = (self, _) -> self.stop(new Reason.Failed("as ordered"));
            KeepAliveOptions options =
                KeepAliveOptions.DEFAULT
                    .withLimitForAll(new RestartLimit(LIMIT, ofSeconds(10)))
                    .withOwner(owner);
            kinds.add(node.names().keepAlive("session", _ -> session, options));
          });

  @Test
  void aKindIsGivenUpInBriefStepsAndEachProcessOnce() {
    KeepAlive<String> sessions = kinds.getFirst();
    cluster.await(
        CompletableFuture.allOf(
            IntStream.range(0, COUNT)
                .mapToObj(id -> sessions.get("" + id).start(Placement.NEAR_CALLER))
                .toArray(CompletableFuture<?>[]::new)));

    IntStream.range(0, 5 * LIMIT).forEach(id -> sessions.get("" + id).send("fail"));
    cluster
        .simulation()
        .runUntil(
            ofSeconds(3),
            () -> {
              mostInAStep = Math.max(mostInAStep, running - sessions.localCount());
              running = sessions.localCount();
              return running == 0;
            });
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(mostInAStep).as("how many were ended in one step").isLessThan(COUNT / 10);
    assertThat(givenUp).hasSize(COUNT).doesNotHaveDuplicates();
  }
}
