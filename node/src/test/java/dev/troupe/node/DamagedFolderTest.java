package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D12: a node starts without the files that it can do without. */
class DamagedFolderTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final List<ClusterFolder.Plan> plans = Plans.threeOnLoopback();

  @TempDir Path folder;

  @Test
  void aDamagedIdAndMarkOfTheLastStopLoseNothing() throws IOException {
    ClusterFolder.init(folder, plans);
    withAllNodes(node -> node.state().flag("paid").enable().retrying(PATIENCE).join());
    Files.writeString(folder.resolve("n0/data/id"), "rubbish");
    Files.writeString(folder.resolve("n0/data/stopped"), "rubbish");

    withAllNodes(node -> assertThat(node.state().flag("paid").read().join()).isTrue());
  }

  @Test
  void aStoreWithoutItsManifestIsSetAsideAndFetchedAnew() throws IOException {
    ClusterFolder.init(folder, plans);
    withAllNodes(node -> node.state().flag("paid").enable().retrying(PATIENCE).join());
    try (var manifests = Files.newDirectoryStream(folder.resolve("n0/data/state"), "MANIFEST-*")) {
      for (Path manifest : manifests) {
        Files.delete(manifest);
      }
    }

    withAllNodes(node -> assertThat(node.state().flag("paid").read().join()).isTrue());
  }

  private void withAllNodes(Consumer<Node> use) {
    List<Node> nodes = new ArrayList<>();
    try {
      for (var plan : plans) {
        Path settings = ClusterFolder.open(folder).configuration(plan.name());
        nodes.add(Node.fromFile(settings).set("shards", "8").start());
      }
      nodes.forEach(node -> node.awaitReady(PATIENCE));
      use.accept(nodes.getFirst());
    } finally {
      nodes.forEach(Node::close);
    }
  }
}
