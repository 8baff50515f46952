package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.Address;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.ClusterFolder.Plan;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The futures of {@code leave}, {@code declareDown} and {@code found}. */
class OrdersAndTheEndOfANodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final Duration SOON = Duration.ofSeconds(10);

  private final List<Node> nodes = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void stop() {
    nodes.forEach(Node::close);
  }

  /** D9. */
  @Test
  @KnownBug("D9")
  void aLeaveThatIsUnderWayEndsWhenTheNodeStops() {
    start(4, "data");
    nodes.forEach(node -> node.awaitReady(PATIENCE));
    Node leaver = nodes.getLast();
    CompletableFuture<Void> leave = leaver.leave();
    await().until(() -> leaver.cluster().view().orElseThrow().leaving().contains("n3"));

    leaver.close();

    await().atMost(SOON).untilAsserted(() -> assertThat(leave).isDone());
  }

  /** D9. */
  @Test
  @KnownBug("D9")
  void ordersToANodeThatHasStoppedFail() {
    Node node = Node.start().awaitReady(PATIENCE);
    node.close();

    List<CompletableFuture<Void>> orders =
        List.of(node.drain(), node.leave(), node.declareDown("x"));

    await()
        .atMost(SOON)
        .untilAsserted(() -> assertThat(orders).allMatch(CompletableFuture::isDone, "has an end"));
  }

  /** D10: the stage runs on the thread of membership, and the node fails 15 s later. */
  @Test
  @KnownBug("D10")
  void aStageAfterFoundMayWaitForTheNode() {
    start(3, "blank");
    Node first = nodes.getFirst();

    CompletableFuture<Void> started =
        first
            .found(3)
            .thenRun(
                () -> {
                  first.awaitReady(PATIENCE);
                  first.sleep(Duration.ofSeconds(18)); // It loads its first data, say.
                });

    assertThat(started).succeedsWithin(PATIENCE);
    assertThat(first.isReady()).as("it has not failed").isTrue();
  }

  private void start(int count, String disk) {
    int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
    Path marked = Path.of("data");
    List<Plan> plans =
        IntStream.range(0, count)
            .mapToObj(i -> new Plan("n" + i, new Address("127.0.0.1", port + i), "z", marked))
            .toList();
    var cluster = ClusterFolder.init(folder, plans);
    for (Plan plan : plans) {
      nodes.add(
          Node.fromFile(cluster.configuration(plan.name()))
              .dataFolder(folder.resolve(plan.name()).resolve(disk))
              .set("shards", "8")
              .onFailure(_ -> {})
              .start());
    }
  }
}
