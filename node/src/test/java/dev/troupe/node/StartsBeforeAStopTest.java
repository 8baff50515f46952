package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAlive;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D14: a kept process that a message has started comes back after an orderly stop of all nodes. */
class StartsBeforeAStopTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final int ROOMS = 1_000;

  private final List<ClusterFolder.Plan> plans = Plans.threeOnLoopback();
  private final List<Node> nodes = new ArrayList<>();
  private final List<KeepAlive<String>> kinds = new ArrayList<>();
  private final CountDownLatch running = new CountDownLatch(ROOMS);

  @TempDir Path folder;

  @AfterEach
  void stopAll() {
    nodes.stream()
        .map(node -> CompletableFuture.runAsync(node::close, Thread.ofPlatform()::start))
        .toList()
        .forEach(CompletableFuture::join);
    nodes.clear();
    kinds.clear();
  }

  @Test
  void evenIfItHadOnlyJustStarted() throws InterruptedException {
    ClusterFolder.init(folder, plans);
    startAll();
    for (int room = 0; room < ROOMS; room++) {
      kinds.getFirst().get("room" + room).send("hello");
    }
    assertThat(running.await(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();

    stopAll();
    startAll();

    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(kinds.stream().mapToInt(KeepAlive::localCount).sum()).isEqualTo(ROOMS));
  }

  private void startAll() {
    for (var plan : plans) {
      Node node = Node.fromFile(ClusterFolder.open(folder).configuration(plan.name())).start();
      nodes.add(node);
      kinds.add(node.keepAlive("room", _ -> (_, _) -> running.countDown()));
    }
    nodes.forEach(node -> node.awaitReady(PATIENCE));
  }
}
