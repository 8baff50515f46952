package dev.troupe.verify.nodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.state.SharedSet;
import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.ForkedCluster;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** S414. All five processes are killed on a machine that stays up, and one disk is lost. */
@Cores(3)
@EnabledOnOs(OS.LINUX)
class CrashOfAllTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir Path folder;
  private LocalCluster machines;

  /** A node that adds each line of its input to a set, or reads that at a question mark. */
  static final class Member {
    private Member() {}

    public static void main(String[] arguments) {
      try (Node node = Node.fromFile(Path.of(arguments[0])).set("shards", "64").start()) {
        node.awaitReady(PATIENCE);
        SharedSet<String> set = node.state().set("hall", String.class);
        while (IO.readln() instanceof String line) {
          IO.println(
              line.equals("?")
                  ? set.readAgreed()
                      .thenApply(it -> it.value() + (it.byAllHomes() ? " for sure" : " in doubt"))
                      .exceptionally(_ -> "unknown")
                      .join()
                  : set.add(line).retrying(PATIENCE).join());
        }
      }
    }
  }

  @BeforeEach
  void startFive() throws IOException {
    machines = LocalCluster.open(folder);
    ForkedCluster forked = ForkedCluster.init(machines, 5, 5);
    for (LocalNode node : machines.nodes()) {
      node.start(
          JavaCommand.of(Member.class, forked.settingsOf(node.name()).toString())
              .withJvmOptions("-XX:TieredStopAtLevel=1", "-Xmx256m"));
    }
    machines.nodes().forEach(node -> awaitRead(node, "[] for sure"));
  }

  @AfterEach
  void stopAll() {
    machines.close();
  }

  @Test
  void agreedReadsAreSureAgain() {
    var _ = machines.node(1).ask("ada", PATIENCE);
    machines.nodes().forEach(LocalNode::kill);
    machines.node(0).restart(LocalNode.Disk.EMPTY);
    machines.nodes().stream().skip(1).forEach(node -> node.restart(LocalNode.Disk.KEPT));

    awaitRead(machines.node(1), "[ada] for sure");
  }

  private static void awaitRead(LocalNode node, String expected) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(node.ask("?", PATIENCE)).isEqualTo(expected));
  }
}
