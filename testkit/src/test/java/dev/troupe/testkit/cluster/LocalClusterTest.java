package dev.troupe.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.testkit.cluster.LocalNode.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  static final Duration PATIENCE = Duration.ofSeconds(30);

  @TempDir Path folder;

  @Test
  void aPausedNodeAnswersOnlyOnceResumed() {
    try (var cluster = LocalCluster.open(folder)) {
      LocalNode node = start(cluster);
      node.pause();
      node.jvm().send("count");
      assertThat(node.jvm().poll(Duration.ofMillis(300))).isEmpty();

      node.resume();
      assertThat(node.jvm().receive(PATIENCE)).isEqualTo("0");
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aNodeCanBeConfinedToOneCore() throws IOException {
    try (var cluster = LocalCluster.open(folder)) {
      Jvm jvm = start(cluster).jvm();
      jvm.ask("count", PATIENCE);
      Path process = Path.of("/proc", Long.toString(jvm.pid()));
      String core =
          Files.readString(process.resolve("status"))
              .split("Cpus_allowed_list:\\s+")[1]
              .split("\\D")[0];

      jvm.confineTo(core);

      assertThat(process.resolve("status"))
          .content()
          .contains("Cpus_allowed_list:\t" + core + "\n");
      assertThat(jvm.ask("count", PATIENCE)).isEqualTo("0");
    }
  }

  @Test
  void askingANodeThatDiesShowsItsLog() {
    try (var cluster = LocalCluster.open(folder)) {
      LocalNode node = start(cluster);

      assertThatThrownBy(() -> node.ask("fly", PATIENCE))
          .hasMessageContainingAll("n0 exited with status 1", "cannot fly");
    }
  }

  @Test
  void aNodeRestartsWithItsDiskKeptOldOrEmpty() throws IOException {
    try (var cluster = LocalCluster.open(folder)) {
      LocalNode node = start(cluster);
      Path file = Files.writeString(node.dataFolder().resolve("file"), "old");
      node.backUpDisk();
      Files.writeString(file, "new");

      node.kill();
      node.restart(Disk.KEPT).kill();
      assertThat(file).hasContent("new");
      node.restart(Disk.OLD).kill();
      assertThat(file).hasContent("old");
      assertThat(node.restart(Disk.EMPTY).ask("count", PATIENCE)).isEqualTo("0");
      assertThat(node.dataFolder()).isEmptyDirectory();
    }
  }

  @Test
  void aPausedChildDiesWhenItsParentIsKilled() {
    try (var cluster = LocalCluster.open(folder)) {
      LocalNode parent = start(cluster);
      Path status =
          Path.of("/proc", parent.ask("adopt " + folder.resolve("own"), PATIENCE), "stat");
      assertThat(status).exists();

      parent.kill();
      await()
          .ignoreExceptions()
          .until(() -> Files.notExists(status) || Files.readString(status).contains(") Z "));
    }
  }

  @Test
  @NeedsPrivateNetwork
  void aCutSparesNodesOnNoSideAndClients() {
    try (var cluster = LocalCluster.openIsolated(folder)) {
      LocalNode left = start(cluster);
      LocalNode right = start(cluster);
      LocalNode bridge = start(cluster);
      Jvm client = cluster.startClient("client", JavaCommand.of(Prober.class, "127.0.0.1:9000"));

      try (var _ = cluster.cut(List.of(List.of(left), List.of(right)))) {
        assertThat(connect(left, right)).contains("timed out");
        assertThat(connect(bridge, right)).isEqualTo("done");
        assertThat(client.ask("connect " + left.address(), PATIENCE)).isEqualTo("done");
      }
      assertThat(connect(left, right)).isEqualTo("done");
    }
  }

  @Test
  @NeedsPrivateNetwork
  void aOneWayCutLetsTheOtherWayThrough() {
    try (var cluster = LocalCluster.openIsolated(folder)) {
      LocalNode mute = start(cluster);
      LocalNode other = start(cluster);
      cluster.cutOneWay(List.of(List.of(mute), List.of(other)));

      mute.ask("ping " + other.address(), PATIENCE);
      other.ask("ping " + mute.address(), PATIENCE);

      await().until(() -> count(mute) == 1);
      assertThat(count(other)).isZero();
    }
  }

  @Test
  @NeedsPrivateNetwork
  void lossDropsAShareOfPackets() {
    try (var cluster = LocalCluster.openIsolated(folder)) {
      LocalNode sender = start(cluster);
      LocalNode receiver = start(cluster);
      cluster.losePackets(List.of(receiver), 50);

      for (int i = 0; i < 1_000; i++) {
        sender.ask("ping " + receiver.address(), PATIENCE);
      }

      await().untilAsserted(() -> assertThat(count(receiver)).isBetween(350, 650));
    }
  }

  @Test
  @NeedsPrivateNetwork
  void aResetReachesThePeerAndASilentKillDoesNot() {
    try (var cluster = LocalCluster.openIsolated(folder)) {
      LocalNode victim = start(cluster);
      LocalNode peer = start(cluster);

      connect(victim, peer);
      peer.ask("accept", PATIENCE);
      assertThat(cluster.resetConnections(victim)).isEqualTo(1);
      assertThat(peer.ask("read", PATIENCE)).contains("reset");

      connect(victim, peer);
      peer.ask("accept", PATIENCE);
      victim.killSilently();
      assertThat(peer.ask("read", PATIENCE)).contains("timed out");

      victim.restart(Disk.KEPT).ask("count", PATIENCE);
      assertThat(connect(peer, victim)).isEqualTo("done");
    }
  }

  @Test
  void networkFaultsAreRefusedOutsideAPrivateNetwork() {
    try (var cluster = LocalCluster.open(folder)) {
      assertThatThrownBy(() -> cluster.isolate(cluster.add())).hasMessageContaining("openIsolated");
    }
  }

  private static LocalNode start(LocalCluster cluster) {
    LocalNode node = cluster.add();
    node.start(JavaCommand.of(Prober.class, node.address()).withJvmOptions("-Xmx64m"));
    count(node);
    return node;
  }

  private static int count(LocalNode node) {
    return Integer.parseInt(node.ask("count", PATIENCE));
  }

  private static String connect(LocalNode from, LocalNode to) {
    return from.ask("connect " + to.address(), PATIENCE);
  }
}
