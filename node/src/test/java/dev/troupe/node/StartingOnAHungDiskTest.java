package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.ClusterFolder.Plan;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * D3: a node whose disk hangs keeps no other from becoming ready, also if it hangs at the start.
 */
@EnabledOnOs(OS.LINUX)
@SuppressWarnings("NullAway.Init")
class StartingOnAHungDiskTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final List<Node> nodes = new ArrayList<>();

  @TempDir Path folder;
  private ClusterFolder cluster;
  private Path current;

  @BeforeEach
  void startThreeAndStopOne() throws IOException {
    List<Plan> plans = Plans.threeOnLoopback();
    cluster = ClusterFolder.init(folder, plans);
    plans.forEach(plan -> start(plan.name()));
    nodes.forEach(node -> node.awaitReady(PATIENCE));
    nodes.getFirst().state().flag("written").enable().join();
    nodes.get(2).close();
    current = folder.resolve("n2/data/state/CURRENT");
    Files.delete(current);
  }

  @AfterEach
  void stop() throws IOException {
    if (!Files.isDirectory(current)) {
      try (var _ = new RandomAccessFile(current.toFile(), "rw")) {
        Files.delete(current);
      }
    }
    nodes.forEach(Node::close);
  }

  /** The control. */
  @Test
  void besideADiskThatFails() throws IOException {
    Files.createDirectory(current);

    restartBesideIt();
  }

  /** Opening a pipe that nobody writes to stands in for a disk that hangs. */
  @Test
  @KnownBug("D3")
  void besideADiskThatHangs() throws Exception {
    assertThat(new ProcessBuilder("mkfifo", current.toString()).start().waitFor()).isZero();

    restartBesideIt();
  }

  private void restartBesideIt() {
    Node sick = start("n2");
    await().atMost(PATIENCE).until(() -> sick.cluster().view().isPresent());

    nodes.get(1).close();
    Node healthy = start("n1");

    // A disk counts as hung after 20 s.
    assertThatNoException().isThrownBy(() -> healthy.awaitReady(PATIENCE));
  }

  private Node start(String name) {
    nodes.add(
        Node.fromFile(cluster.configuration(name)).set("shards", "8").onFailure(_ -> {}).start());
    return nodes.getLast();
  }
}
