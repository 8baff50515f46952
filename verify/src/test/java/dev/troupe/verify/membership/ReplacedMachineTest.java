package dev.troupe.verify.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.state.SharedSet;
import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import dev.troupe.verify.nodes.Console;
import dev.troupe.verify.nodes.NodeProgram;
import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine is replaced while it runs on beyond a cut, in separate JVMs with real disks. */
@NeedsPrivateNetwork
@Cores(4)
class ReplacedMachineTest {
  static final class Orders implements NodeProgram {
    @Override
    public void configure(NodeBuilder builder) {
      builder.set("unsafe-single-copy", "true").set("shards", "8");
    }

    @Override
    public void start(Node node, Console console) {
      SharedSet<String> orders = node.state().set("orders", String.class);
      console.on(
          "add",
          words ->
              orders.add(words.getFirst()).retrying(RealNode.PATIENCE).thenApply(_ -> "added"));
      console.on("read", _ -> orders.read().handle((found, _) -> String.valueOf(found)));
    }
  }

  @TempDir Path folder;

  /** With single copies, one machine can acknowledge a write as a zone of three otherwise does. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itHandsOverWhatItAloneHasAcknowledgedAndThenExits(boolean restartsMeanwhile) {
    try (var cluster = RealCluster.start(folder, 3, Orders.class)) {
      RealNode original = cluster.node(2);
      try (var _ = cluster.isolate(original)) {
        cluster.replace(original).awaitReady();
        assertThat(original.ask("add paid")).isEqualTo("added");
        if (restartsMeanwhile) {
          original.machine().kill();
          original.restart(LocalNode.Disk.KEPT);
        }
      }

      assertThat(original.machine().jvm().awaitExit(RealNode.PATIENCE)).isEqualTo(70);
      assertThat(original.machine().log()).content().contains("has handed over all that it stores");
      await()
          .atMost(RealNode.PATIENCE)
          .untilAsserted(() -> assertThat(cluster.node(0).ask("read")).isEqualTo("[paid]"));
    }
  }
}
