package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.admin.Endpoint;
import dev.troupe.node.fixture.InJvmCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D8: {@code leave()} fails, having done nothing, if fewer than 3 nodes would stay. */
class LeavingTooManyTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();
  private final AtomicInteger drains = new AtomicInteger();

  @TempDir Path folder;

  @BeforeEach
  void startFour() {
    nodes
        .init(folder, 4)
        .startAll(node -> node.set("shards", "8").set("repair-after-s", "5").onFailure(_ -> {}))
        .awaitReady(PATIENCE);
    nodes.forEach(
        node -> node.onDrain(() -> CompletableFuture.completedFuture(drains.incrementAndGet())));
  }

  @Test
  void ofTwoThatLeaveAtOnceOneIsRefused() {
    List<CompletableFuture<Void>> leaves = List.of(nodes.get(2).leave(), nodes.get(3).leave());

    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(leaves).allMatch(CompletableFuture::isDone, "has an end"));
    assertThat(leaves).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    assertThat(drains).as("the one that was refused has done nothing").hasValue(1);
  }

  @Test
  void aNodeThatIsAwayDoesNotCountAsOneThatStays() {
    nodes.get(3).close();
    await().until(() -> nodes.get(2).cluster().reachable().size() == 2);

    CompletableFuture<Void> leave = nodes.get(2).leave();

    await().atMost(PATIENCE).untilAsserted(() -> assertThat(leave).isCompletedExceptionally());
    assertThat(drains).hasValue(0);
  }

  /** N62. */
  @Test
  void aNodeWhoseLeaveHasFailedHostsProcessesAgain() {
    Node node = nodes.get(3);
    var rooms = node.<String>keepAlive("room", _ -> (_, _) -> {});
    node.onDrain(() -> CompletableFuture.failedFuture(new IllegalStateException("not now")));
    CompletableFuture<Void> leave = node.leave();
    await().atMost(PATIENCE).until(leave::isCompletedExceptionally);

    assertThat(rooms.get("lobby").start()).succeedsWithin(PATIENCE);
  }

  /** N62. */
  @Test
  void aLeaveThatHasFailedCanBeOrderedAgain() {
    Node node = nodes.get(3);
    var tries = new AtomicInteger();
    node.onDrain(
        () ->
            tries.getAndIncrement() == 0
                ? CompletableFuture.failedFuture(new IllegalStateException("not now"))
                : CompletableFuture.completedFuture(null));
    assertThat(node.leave()).failsWithin(PATIENCE);

    assertThat(node.leave()).succeedsWithin(PATIENCE);
  }

  /** N62. */
  @Test
  void theTasksAreUndoneUnlessAnotherDrainStands() {
    Node node = nodes.get(3);
    var undone = new AtomicInteger();
    node.onDrain(
        () -> CompletableFuture.failedFuture(new IllegalStateException("not now")),
        undone::incrementAndGet);
    assertThat(node.leave()).failsWithin(PATIENCE);
    assertThat(undone).hasValue(1);

    assertThat(node.drain()).failsWithin(PATIENCE);
    assertThat(node.leave()).failsWithin(PATIENCE);
    assertThat(undone).hasValue(1);
  }

  /** N62. Another leave fails and gives up the cluster's consent, which a second node then gets. */
  @Test
  void aLeaveThatFailsAfterItsDrainTakesThatBack() {
    Node node = nodes.get(3);
    var rooms = node.<String>keepAlive("room", _ -> (_, _) -> {});
    var slowTask = new CompletableFuture<Void>();
    var tries = new AtomicInteger();
    node.onDrain(
        () ->
            tries.getAndIncrement() == 0
                ? slowTask
                : CompletableFuture.failedFuture(new IllegalStateException("not now")));
    CompletableFuture<Void> first = node.leave();
    await().atMost(PATIENCE).until(() -> tries.get() == 1);
    assertThat(node.leave()).failsWithin(PATIENCE);
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(nodes.get(2).leave()).succeedsWithin(PATIENCE));
    await().atMost(PATIENCE).until(() -> node.cluster().view().orElseThrow().members().size() == 3);

    slowTask.complete(null);

    assertThat(first).failsWithin(PATIENCE).withThrowableThat().withMessageContaining("fewer than");
    assertThat(rooms.get("lobby").start()).succeedsWithin(PATIENCE);
  }

  /** N62. */
  @Test
  void aNodeWithDrainTasksIsReadyAgainAfterItsLeaveHasFailed()
      throws IOException, InterruptedException {
    Node node = nodes.get(3);
    node.onDrain(() -> CompletableFuture.failedFuture(new IllegalStateException("not now")));
    URI url = URI.create(Files.readString(folder.resolve("n3/data/" + Endpoint.URL_FILE)).strip());
    var ready = HttpRequest.newBuilder(url.resolve("ready")).timeout(PATIENCE).build();
    try (var http = HttpClient.newHttpClient()) {
      assertThat(http.send(ready, BodyHandlers.ofString()).body()).isEqualTo("up\n");

      assertThat(node.leave()).failsWithin(PATIENCE);

      await()
          .atMost(Duration.ofSeconds(10))
          .untilAsserted(
              () -> assertThat(http.send(ready, BodyHandlers.ofString()).body()).isEqualTo("up\n"));
    }
  }
}
