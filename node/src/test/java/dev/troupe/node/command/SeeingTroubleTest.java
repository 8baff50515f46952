package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.node.admin.Json;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Pid;
import dev.troupe.suite.Cores;
import dev.troupe.topics.Durability;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topics;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code top}, {@code inspect} and the metrics, on three real nodes. */
@Cores(3)
@SuppressWarnings("NullAway.Init")
class SeeingTroubleTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final InJvmCluster NODES = new InJvmCluster();
  private static Operator operator;

  private final List<SimpleMeterRegistry> registries = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path folder) {
    NODES.init(folder, 3).startAll().awaitReady(PATIENCE);
    operator = new Operator(NODES.settingsOf("n0"));
  }

  @AfterAll
  static void stop() {
    NODES.close();
  }

  @Test
  void aStuckHandlerWithAnEmptyMailboxIsFoundFromAnotherNodeWithItsTimeAndPlace() {
    var turns = new Semaphore(0);
    Pid<String> stuck = NODES.getLast().spawn((_, _) -> waitForTheDatabase(turns));
    stuck.send("first");

    await().atMost(PATIENCE).until(() -> operator.run("top").out().contains("See --by busy"));
    assertThat(operator.run("top", "--by", "busy").lines().get(2)).contains(stuck.toString());
    assertThat(operator.run("inspect", stuck.toString()).out()).contains("waitForTheDatabase");
    assertThat(inspect(stuck).path("runningMillis").asLong()).isGreaterThanOrEqualTo(5000);

    // Each later handler has a time of its own, also in a process that is known to be slow.
    stuck.send("second");
    stuck.send("third");
    for (int handled = 2; handled <= 3; handled++) {
      int next = handled;
      await().atMost(PATIENCE).until(() -> inspect(stuck).path("runningMillis").asLong() > 300);
      long released = System.nanoTime();
      turns.release();
      await()
          .atMost(PATIENCE)
          .until(() -> inspect(stuck).at("/process/mailbox").asInt() == 3 - next);
      assertThat(inspect(stuck).path("runningMillis").asLong())
          .isLessThanOrEqualTo(Duration.ofNanos(System.nanoTime() - released).toMillis());
    }
    turns.release();
  }

  @Test
  void theMetricsCountWhatIsPublishedAndShowAnExportThatIsBehind() {
    var isArchiveBack = new CompletableFuture<Boolean>();
    var kinds = new ArrayList<Topics<String>>();
    for (Node node : NODES) {
      var own = new SimpleMeterRegistry();
      node.metrics().bindTo(own);
      registries.add(own);
      node.addMetrics(it -> Gauge.builder("own", () -> 1).register(it));
      kinds.add(node.durableTopics("room", String.class, Durability.DEFAULT));
      kinds.getLast().export(_ -> isArchiveBack.join());
    }
    for (int index = 0; index < 30; index++) {
      assertThat(kinds.getFirst().get("r" + index % 5).publish("x".repeat(1000)).join())
          .isInstanceOf(Receipt.Accepted.class);
    }

    await().atMost(PATIENCE).until(() -> sum("troupe.export.lag.seconds") > 1);
    assertThat(sum("troupe.export.backlog.messages")).isEqualTo(30);
    isArchiveBack.complete(true);
    await()
        .atMost(PATIENCE)
        .until(() -> sum("troupe.export.lag.seconds") + sum("troupe.export.backlog.messages") == 0);
    assertThat(sum("troupe.topics.published")).isEqualTo(30);
    assertThat(sum("own")).isEqualTo(3);
    assertThat(sum("troupe.disk.free.bytes")).isPositive();
    await().atMost(PATIENCE).until(() -> sum("troupe.logs.disk.bytes") > 2 * 25_000);
  }

  private double sum(String meter) {
    return registries.stream()
        .mapToDouble(it -> it.get(meter).meter().measure().iterator().next().getValue())
        .sum();
  }

  private static void waitForTheDatabase(Semaphore turns) {
    turns.acquireUninterruptibly();
  }

  private static JsonNode inspect(Pid<?> pid) {
    return Json.MAPPER.readTree(operator.run("inspect", pid.toString(), "--json").out());
  }
}
