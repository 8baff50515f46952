package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.Address;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.ClusterFolder;
import dev.troupe.node.ClusterFolder.Plan;
import dev.troupe.node.Node;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D6: {@code bin/troupe down} says what it risks. */
class RiskOfDownTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final Map<String, Node> nodes = new HashMap<>();

  @TempDir Path folder;

  @AfterEach
  void stop() {
    nodes.values().forEach(Node::close);
  }

  @Test
  @KnownBug("D6")
  void aHomeWithAnEmptyDiskDoesNotCountAsACopy() {
    int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
    List<Plan> plans =
        IntStream.range(0, 5)
            .mapToObj(i -> new Plan("n" + i, new Address("127.0.0.1", port + i), "z", Path.of("d")))
            .toList();
    var cluster = ClusterFolder.init(folder, plans);
    plans.forEach(plan -> start(cluster, plan.name(), "d"));
    nodes.values().forEach(node -> node.awaitReady(PATIENCE));
    node("n0").state().flag("paid").enable().join();
    List<String> homes = node("n0").state().homes("paid");
    String witness = nodes.keySet().stream().filter(it -> !homes.contains(it)).findAny().get();

    // Two homes are off, with their disks. The third has been replaced with an empty one.
    homes.forEach(home -> node(home).close());
    start(cluster, homes.get(2), "empty");
    await().atMost(PATIENCE).until(() -> node(witness).cluster().reachable().size() == 2);

    var said = new StringWriter();
    String file = cluster.configuration(witness).toString();
    Troupe.commandLine()
        .setErr(new PrintWriter(said, true))
        .execute("down", "--yes", homes.get(0), homes.get(1), "-c", file);

    boolean isKept =
        await()
            .atMost(PATIENCE)
            .ignoreExceptions()
            .until(() -> node(witness).state().flag("paid").read().join(), _ -> true);
    if (!isKept) {
      assertThat(said.toString()).as("the write is gone").containsIgnoringCase("MAY BE LOST");
    }
  }

  private void start(ClusterFolder cluster, String name, String disk) {
    nodes.put(
        name,
        Node.fromFile(cluster.configuration(name))
            .dataFolder(folder.resolve(name).resolve(disk))
            .set("shards", "16")
            .onFailure(_ -> {})
            .start());
  }

  private Node node(String name) {
    return Objects.requireNonNull(nodes.get(name));
  }
}
