package dev.troupe.verify.nodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How the JVM of a real node starts and ends. */
@NeedsPrivateNetwork
@Cores(4)
class NodeLifetimeTest {
  static final class Mortal implements NodeProgram {
    @Override
    public void start(Node node, Console console) {
      var root = node.supervise(SupervisorSpec.of("top", Strategy.ONE_FOR_ONE));
      node.whenDown(root.pid()).thenAccept(reason -> console.report("root ended: " + reason));
      console.on("read", _ -> node.state().flag("any").read());
      console.on(
          "kill-root",
          _ -> {
            node.kill(root.pid());
            return "killed";
          });
    }
  }

  @TempDir Path folder;

  @Test
  void aNodeExitsInOrderOrLoudlyAndComesBack() {
    try (var cluster = RealCluster.start(folder, 3, Mortal.class)) {
      RealNode node = cluster.node(2);
      assertThat(node.ask("members")).isEqualTo("n0 n1 n2");

      node.machine().jvm().terminate();
      assertThat(node.machine().jvm().awaitExit(RealNode.PATIENCE)).isEqualTo(143);
      await().until(() -> !node.events().isEmpty());
      assertThat(node.events().getFirst().text()).isEqualToIgnoringCase("root ended: shutdown");

      node.restart(Disk.EMPTY).awaitReady().submit("kill-root");
      assertThat(node.machine().jvm().awaitExit(RealNode.PATIENCE)).isEqualTo(70);
      assertThatThrownBy(() -> node.ask("members"))
          .hasMessageContaining("Node n2 failed: root supervisor 'top' is down");

      node.restart(Disk.KEPT).awaitReady();
      assertThat(cluster.join().awaitReady().ask("members")).isEqualTo("n0 n1 n2 n3");
    }
  }

  @Test
  void aKilledNodeLeavesNothingInTheTemporaryFolder(@TempDir Path temporary) {
    try (var cluster =
        RealCluster.start(folder, 1, Mortal.class, "-Djava.io.tmpdir=" + temporary)) {
      cluster.node(0).ask("read");
    }

    assertThat(temporary).isEmptyDirectory();
  }

  @Test
  void anotherProcessCannotUseARunningNodesFolder() {
    try (var cluster = RealCluster.start(folder, 1, Mortal.class)) {
      Path taken = cluster.node(0).machine().dataFolder();

      assertThatThrownBy(() -> Node.builder().dataFolder(taken).start())
          .hasMessageContaining("is locked by another node");
    }
  }
}
