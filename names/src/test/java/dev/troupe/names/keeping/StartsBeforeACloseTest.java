package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** D14. Messages start rooms on n0, and n2 is closed, without whose disk no start is written. */
class StartsBeforeACloseTest {
  private static final int ROOMS = 50;

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node ->
              node.names()
                  .<String>keepAlive(
                      "room",
                      _ -> (_, _) -> {},
                      KeepAliveOptions.DEFAULT.withPlacement(Placement.NEAR_CALLER)));

  @Test
  void aNodeThatIsClosedWaitsForTheStartsOfOthers() {
    cluster.machine(2).hangDisk(ofSeconds(1));
    cluster.run(0, _ -> IntStream.range(0, ROOMS).forEach(this::greet));
    cluster.simulation().runUntil(ofSeconds(1), () -> running() == ROOMS);
    for (int node = 2; node >= 0; node--) {
      cluster.await(cluster.node(node).whenStartsAreWritten());
      cluster.machine(node).crash();
    }

    IntStream.range(0, 3).forEach(node -> cluster.machine(node).start());
    cluster.simulation().runFor(ofSeconds(30));
    assertThat(running()).isEqualTo(ROOMS);
  }

  @Test
  void butNotForThoseThatComeLater() {
    var _ =
        cluster.spawn(
            0,
            self -> {
              for (int room = 0; room < 3_000; room++) {
                greet(room);
                self.processes().sleep(ofMillis(1));
              }
            });
    cluster.simulation().runFor(ofMillis(100));
    CompletableFuture<?> written = cluster.node(2).whenStartsAreWritten();
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(written).isCompleted();
  }

  private void greet(int room) {
    cluster.node(0).<String>kept("room", "" + room).send("hello");
  }

  private int running() {
    return IntStream.range(0, 3).map(node -> cluster.node(node).localCount("room")).sum();
  }
}
