package dev.troupe.examples.tutorial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.ClusterFolder;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Does what the tutorial's reader does in three terminals, with Troupe as modules in two. */
class GateTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Test
  void theLimiterAndTheBillOutliveTheirNode(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    try (var cluster = LocalCluster.open(folder)) {
      List<LocalNode> nodes = List.of(cluster.add(), cluster.add(), cluster.add());
      var gates =
          ClusterFolder.init(folder.resolve("gates"), nodes.stream().map(GateTest::plan).toList());
      for (LocalNode node : nodes) {
        var gate = JavaCommand.of(Gate.class, gates.configuration(node.name()).toString());
        node.start(node.index() == 0 ? gate : asModules(gate));
      }
      nodes.forEach(GateTest::awaitReady);

      assertThat(ask(nodes.get(0), "take ada 6")).isEqualTo("allowed, and billed");
      assertThat(ask(nodes.get(1), "take ada 6")).isEqualTo("denied");
      awaitAnswer(nodes.get(2), "used ada", "6 tokens");

      String place = ask(nodes.get(2), "where ada");
      LocalNode holder =
          nodes.stream().filter(it -> place.equals("on " + it.name())).findAny().orElseThrow();
      LocalNode other = nodes.get((holder.index() + 1) % 3);
      holder.kill();
      await()
          .atMost(PATIENCE)
          .until(() -> ask(other, "where ada"), it -> it.startsWith("on ") && !it.equals(place));
      assertThat(ask(other, "take ada 6")).isEqualTo("allowed, but not billed: UNAVAILABLE");
      assertThat(ask(other, "used ada")).isEqualTo("6 tokens");

      holder.restart(LocalNode.Disk.KEPT);
      awaitReady(holder);
      assertThat(ask(holder, "take bob 1")).isEqualTo("allowed, and billed");
      assertThat(ask(holder, "used ada")).isEqualTo("6 tokens");
    }
  }

  private static JavaCommand asModules(JavaCommand command) {
    String path = System.getProperty("java.class.path");
    return command.withJvmOptions("--module-path=" + path, "--add-modules=dev.troupe.node");
  }

  private static ClusterFolder.Plan plan(LocalNode node) {
    return new ClusterFolder.Plan(
        node.name(), Address.parse(node.address()), "default", node.dataFolder());
  }

  private static void awaitReady(LocalNode node) {
    assertThat(node.jvm().receive(PATIENCE)).startsWith(node.name() + " is ready");
  }

  private static void awaitAnswer(LocalNode node, String line, String answer) {
    await().atMost(PATIENCE).until(() -> ask(node, line), answer::equals);
  }

  private static String ask(LocalNode node, String line) {
    return node.ask(line, PATIENCE);
  }
}
