package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.fixture.InJvmCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D12: a node starts without the files that it can do without. */
class DamagedFolderTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final InJvmCluster nodes = new InJvmCluster();

  @TempDir Path folder;

  @Test
  void aDamagedIdAndMarkOfTheLastStopLoseNothing() throws IOException {
    nodes.init(folder, 3);
    withAllNodes(node -> node.state().flag("paid").enable().retrying(PATIENCE).join());
    Files.writeString(folder.resolve("n0/data/id"), "rubbish");
    Files.writeString(folder.resolve("n0/data/stopped"), "rubbish");

    withAllNodes(node -> assertThat(node.state().flag("paid").read().join()).isTrue());
  }

  @Test
  void aStoreWithoutItsManifestIsSetAsideAndFetchedAnew() throws IOException {
    nodes.init(folder, 3);
    withAllNodes(node -> node.state().flag("paid").enable().retrying(PATIENCE).join());
    try (var manifests = Files.newDirectoryStream(folder.resolve("n0/data/state"), "MANIFEST-*")) {
      for (Path manifest : manifests) {
        Files.delete(manifest);
      }
    }

    withAllNodes(node -> assertThat(node.state().flag("paid").read().join()).isTrue());
  }

  private void withAllNodes(Consumer<Node> use) {
    try {
      nodes.startAll(node -> node.set("shards", "8")).awaitReady(PATIENCE);
      use.accept(nodes.getFirst());
    } finally {
      nodes.close();
      nodes.clear();
    }
  }
}
