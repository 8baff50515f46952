package dev.troupe.verify.membership;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.View;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import dev.troupe.verify.nodes.Console;
import dev.troupe.verify.nodes.NodeProgram;
import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Membership in separate JVMs, with TLS, real disks and cuts that drop packets. */
@NeedsPrivateNetwork
@Cores(4)
class RealMembershipTest {
  /** Reports the number and a hash of each view that it sees. */
  static class Watcher implements NodeProgram {
    @Override
    public void start(Node node, Console console) {
      console.on("seated", _ -> seated(node.cluster().view().orElseThrow()));
      Thread.ofPlatform().daemon().start(() -> watch(node, console));
    }

    private static void watch(Node node, Console console) {
      for (long seen = 0; ; LockSupport.parkNanos(5_000_000)) {
        View view = node.cluster().view().orElse(null);
        if (view != null && view.number() != seen) {
          seen = view.number();
          console.report(seen + " " + view.hashCode());
        }
      }
    }

    private static String seated(View view) {
      return view.groups().stream()
          .flatMap(group -> group.homes().stream())
          .distinct()
          .sorted()
          .collect(Collectors.joining(" "));
    }
  }

  static final class ImpatientWatcher extends Watcher {
    @Override
    public void configure(NodeBuilder builder) {
      builder.set("repair-after-s", "8");
    }
  }

  @TempDir Path folder;

  @Test
  void oneHistorySurvivesLostVotersLostDisksAndARestartOfAll() {
    try (var cluster = RealCluster.start(folder, 5, Watcher.class)) {
      cluster.nodes().forEach(node -> node.machine().backUpDisk());

      // All five vote, and the founder n0 has a head start in the election.
      cluster.node(0).machine().killSilently();
      cluster.node(1).machine().killSilently();
      assertThat(cluster.join().awaitReady().ask("members")).isEqualTo("n0 n1 n2 n3 n4 n5");

      cluster.node(0).restart(Disk.EMPTY);
      cluster.node(1).restart(Disk.OLD);
      awaitAll(cluster.nodes(), "n0 n1 n2 n3 n4 n5");

      cluster.nodes().forEach(node -> node.machine().kill());
      Map<String, Disk> lost = Map.of("n2", Disk.OLD, "n3", Disk.EMPTY);
      cluster.nodes().forEach(node -> node.restart(lost.getOrDefault(node.name(), Disk.KEPT)));
      awaitAll(cluster.nodes(), "n0 n1 n2 n3 n4 n5");

      assertOneHistory(cluster);
    }
  }

  @Test
  void aNodeLeavesAnotherIsReplacedAndANamesakeIsRefused() throws IOException {
    try (var cluster = RealCluster.start(folder, 4, Watcher.class)) {
      cluster.node(3).ask("leave");
      cluster.node(3).machine().kill();
      awaitAll(cluster.living(), "n0 n1 n2");

      cluster.node(2).machine().kill();
      cluster.join().awaitReady();
      cluster.node(1).ask("down n2");
      awaitAll(cluster.living(), "n0 n1 n4");

      Files.writeString(folder.resolve("settings/n3/troupe.properties"), "\nname=n1\n", APPEND);
      List<RealNode> members = cluster.living();
      RealNode namesake = cluster.node(3);
      int viewsSeen = namesake.events().size();
      namesake.restart(Disk.EMPTY);
      // It says so after 10 s, which is twice as long as it would take to displace a dead node.
      await()
          .atMost(RealNode.PATIENCE)
          .until(
              () ->
                  Files.readString(namesake.machine().log()).matches("(?s).*n1#\\w+ is waiting.*"));
      assertThat(Files.readString(namesake.machine().log())).contains("was turned away");
      assertThat(namesake.events()).hasSize(viewsSeen);
      awaitAll(members, "n0 n1 n4");

      assertOneHistory(cluster);
    }
  }

  @Test
  void aNodeThatWasRemovedWhileCutOffStopsAndCanJoinAgain() {
    try (var cluster = RealCluster.start(folder, 4, ImpatientWatcher.class)) {
      RealNode outcast = cluster.node(0);
      try (var _ = cluster.isolate(outcast)) {
        awaitAll(cluster.nodes().subList(1, 4), "n1 n2 n3");
        assertThat(outcast.ask("members")).isEqualTo("n0 n1 n2 n3");
      }

      assertThat(outcast.machine().jvm().awaitExit(RealNode.PATIENCE)).isEqualTo(70);
      assertThat(outcast.machine().log()).content().contains("was removed from the cluster");
      outcast.restart(Disk.KEPT);
      awaitAll(cluster.nodes(), "n0 n1 n2 n3");

      assertOneHistory(cluster);
    }
  }

  /** Until each of the nodes has exactly these members, all of whom are homes. */
  private static void awaitAll(List<RealNode> nodes, String names) {
    for (RealNode node : nodes) {
      node.awaitReady();
      await()
          .atMost(RealNode.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(List.of(node.ask("members"), node.ask("seated"))).containsOnly(names));
    }
  }

  /** No number has two views, and no node goes back, not even over a restart. */
  private static void assertOneHistory(RealCluster cluster) {
    Map<Long, String> hashes = new HashMap<>();
    for (RealNode node : cluster.nodes()) {
      long last = 0;
      for (RealNode.Event event : node.events()) {
        String[] words = event.text().split(" ");
        long number = Long.parseLong(words[0]);
        assertThat(number).as("the next view of %s", node).isGreaterThan(last);
        assertThat(hashes.computeIfAbsent(number, _ -> words[1])).isEqualTo(words[1]);
        last = number;
      }
    }
    assertThat(hashes).hasSizeGreaterThan(3);
  }
}
