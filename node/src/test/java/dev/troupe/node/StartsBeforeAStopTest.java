package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.node.fixture.InJvmCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D14: a kept process that a message has started comes back after an orderly stop of all nodes. */
class StartsBeforeAStopTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final int ROOMS = 300;
  private static final KeepAliveOptions NEARBY =
      KeepAliveOptions.DEFAULT.withPlacement(Placement.NEAR_CALLER);

  private final InJvmCluster nodes = new InJvmCluster();
  private final List<KeepAlive<String>> kinds = new ArrayList<>();
  private final CountDownLatch running = new CountDownLatch(ROOMS);

  @TempDir Path folder;

  @AfterEach
  void stopAll() {
    nodes.close();
    nodes.clear();
    kinds.clear();
  }

  @Test
  void ifItsOwnNodeIsTheFirstToStop() throws InterruptedException {
    startRoomsAndStop(nodes -> nodes.forEach(Node::close));

    expectAllBackWithin(PATIENCE);
  }

  /** Without the other disks, the node of the rooms can write nothing more. */
  @Test
  void ifTheOtherNodesStopFirst() throws InterruptedException {
    startRoomsAndStop(nodes -> nodes.reversed().forEach(Node::close));

    expectAllBackWithin(PATIENCE);
  }

  /** All rooms run on the first node. */
  private void startRoomsAndStop(Consumer<List<Node>> stop) throws InterruptedException {
    nodes.init(folder, 3);
    startAll();
    for (int room = 0; room < ROOMS; room++) {
      kinds.getFirst().get("room" + room).send("hello");
    }
    assertThat(running.await(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
    stop.accept(nodes);
    stopAll();
  }

  private void expectAllBackWithin(Duration patience) {
    startAll();
    await()
        .atMost(patience)
        .untilAsserted(
            () ->
                assertThat(kinds.stream().mapToInt(KeepAlive::localCount).sum()).isEqualTo(ROOMS));
  }

  private void startAll() {
    for (String name : nodes.names()) {
      Node node = nodes.builder(name).start();
      nodes.add(node);
      kinds.add(node.keepAlive("room", _ -> (_, _) -> running.countDown(), NEARBY));
    }
    nodes.awaitReady(PATIENCE);
  }
}
