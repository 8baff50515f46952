package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.fixture.InJvmCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** R2120. A node that returns waits out its old leases, and so is a member before it serves. */
class DrainBesideAStartTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();

  @Test
  void theDrainEndsOnlyOnceTheOtherIsReady(@TempDir Path folder) {
    nodes.init(folder, 3).startAll(node -> node.set("shards", "8")).awaitReady(PATIENCE);
    nodes.get(2).close();
    Node returning = nodes.builder(nodes.names().get(2)).set("shards", "8").start();
    nodes.set(2, returning);
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                returning.cluster().view().isPresent()
                    && nodes.get(0).cluster().reachable().contains(returning.cluster().self()));

    assertThat(nodes.get(0).drain().thenApply(_ -> returning.isReady()))
        .succeedsWithin(PATIENCE)
        .isEqualTo(true);
  }
}
