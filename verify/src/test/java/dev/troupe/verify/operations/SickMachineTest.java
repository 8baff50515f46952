package dev.troupe.verify.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.testkit.cluster.Damage;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three real nodes, of which one loses packets, and of which two are then cut apart. */
@NeedsPrivateNetwork
class SickMachineTest {
  @Test
  void aNodeWithABadLinkRestsAndACutIsRoutedAround(@TempDir Path folder) throws Exception {
    try (var cluster = RealCluster.start(folder, 3, Ward.class, "-XX:TieredStopAtLevel=1")) {
      RealNode well = cluster.node(0);
      RealNode sick = cluster.node(2);
      var operator = new Operator(cluster, well);
      eventually(() -> well.ask("move n2").equals("n2"));

      try (Damage _ = cluster.network().degrade(List.of(sick.machine()), 15, 0)) {
        eventually(
            () ->
                operator.run("status").out().contains("n2 is resting\nProblem: n2 has a bad link"));
        eventually(() -> well.ask("call").matches("n[01]"));
        assertThat(sick.ask("gauge troupe.ready")).isEqualTo("0");
        assertThat(sick.ask("gauge troupe.sick")).isEqualTo("1");
        assertThat(sick.ask("tasks")).isEqualTo("[dismiss]");
      }

      RealNode far = cluster.node(1);
      eventually(() -> well.ask("move n1").equals("n1"));
      try (Damage _ =
          cluster.network().cut(List.of(List.of(well.machine()), List.of(far.machine())))) {
        eventually(
            () ->
                operator.run("status").out().contains("n1 reaches [n0] only through other nodes"));
        eventually(() -> well.ask("move n1").equals("n1") && well.ask("call").equals("n1"));
      }

      eventually(() -> operator.run("status").status() == 0);
      eventually(() -> sick.ask("tasks").equals("[dismiss, admit]"));
      eventually(() -> well.ask("move n2").equals("n2"));
      assertThat(well.ask("tasks")).isEqualTo("[]");
    }
  }

  private static void eventually(Callable<Boolean> condition) {
    await()
        .atMost(Duration.ofMinutes(3))
        .pollInterval(Duration.ofSeconds(1))
        .pollDelay(Duration.ZERO)
        .until(condition);
  }
}
