package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Bytes;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.Backoff;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** N52. A producer's node is closed while its rows wait for a slow consumer. */
class LastSendsOfAClosingNodeTest {
  record Row(int number, Bytes padding) {}

  private record Handles(Kept<Row> consumer, Kept<Integer> producer) {}

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration DOWN = Duration.ofSeconds(3);

  private final InJvmCluster nodes = new InJvmCluster();
  private final List<Integer> handled = new CopyOnWriteArrayList<>();
  private final AtomicInteger sent = new AtomicInteger();
  private final CountDownLatch closed = new CountDownLatch(1);

  private volatile boolean hasBegun;

  /** How long the consumer takes for a row, until the producer's node has closed. */
  private volatile Duration perRow = Duration.ofDays(1);

  @AfterEach
  void close() {
    closed.countDown();
    nodes.close();
  }

  @Test
  void allArriveAheadOfItsSuccessors(@TempDir Path folder) {
    assertThatAllArrive(folder, 200);
  }

  @Test
  void alsoIfTheConsumerTakesSomeAllTheTime(@TempDir Path folder) {
    perRow = Duration.ofSeconds(1);
    assertThatAllArrive(folder, 300);
  }

  private void assertThatAllArrive(Path folder, int rows) {
    nodes.init(folder, 3).startAll(node -> node.messages(Row.class));
    Handles first = nodes.stream().map(it -> declare(it.awaitReady(PATIENCE))).toList().getFirst();
    Pid<Row> consumer = first.consumer().start(Placement.on("n0")).join();
    Kept<Integer> producer = first.producer();
    producer.start(Placement.on("n1")).join();
    // The consumer is down while they are sent.
    var down = nodes.getFirst().whenDown(consumer);
    nodes.getFirst().kill(consumer);
    down.join();
    producer.send(rows);
    await().atMost(PATIENCE).until(() -> sent.get() == rows && hasBegun);

    nodes.get(1).close();
    producer.send(5);
    await().atMost(PATIENCE).until(() -> sent.get() == rows + 5);
    closed.countDown();

    List<Integer> all = IntStream.range(0, rows + 5).boxed().toList();
    await().atMost(PATIENCE).untilAsserted(() -> assertThat(handled).isEqualTo(all));
  }

  private Handles declare(Node node) {
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    Kept<Row> consumer =
        node.<Row>keepAlive(
                "consumer",
                _ ->
                    (_, row) -> {
                      hasBegun = true;
                      var _ = closed.await(perRow.toMillis(), TimeUnit.MILLISECONDS);
                      handled.add(row.number());
                    },
                options
                    .withMailbox(new MailboxLimit(1_000, 64 << 20))
                    .withBackoff(new Backoff(DOWN, DOWN, 0)))
            .get("main");
    Kept<Integer> producer =
        node.<Integer>keepAlive(
                "producer",
                _ ->
                    (_, count) -> {
                      for (int row = 0; row < count; row++) {
                        var padding = Bytes.copyOf(new byte[128_000]);
                        consumer.send(new Row(sent.getAndIncrement(), padding));
                      }
                    },
                options)
            .get("main");
    return new Handles(consumer, producer);
  }
}
