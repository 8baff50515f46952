package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * C3: a node stops only if its own cluster has removed or replaced it. Two clusters that were
 * founded apart have the default name, and a name of a node in common, as two deployments of one
 * manifest do.
 */
@Timeout(120)
class NeighbouringClustersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir private Path folder;
  private final int ours = ThreadLocalRandom.current().nextInt(10_000, 30_000);
  private final int theirs = ours + 10;
  private final List<Node> running = new ArrayList<>();

  @AfterEach
  void close() {
    running.forEach(Node::close);
  }

  /** The control. */
  @Test
  void noNodeStopsIfTheClustersHaveNoNameInCommon() throws Exception {
    handOverAnAddress("b0");
  }

  @Test
  @KnownBug(value = "C3", race = true)
  void noNodeStopsWhenAStoppedMembersAddressGoesToANodeOfAnotherCluster() throws Exception {
    handOverAnAddress("a0");
  }

  /** Only one name is shared, so that a node that stops can hand over, and the test can end. */
  private void handOverAnAddress(String neighboursName) throws InterruptedException {
    List<Node> neighbours = found(theirs, List.of(neighboursName, "b1", "b2"));
    List<Node> own = found(ours, List.of("a0", "a1", "a2", "a3", "a4"));
    neighbours.forEach(node -> node.awaitReady(PATIENCE));
    own.forEach(node -> node.awaitReady(PATIENCE));

    own.getLast().close();
    start(theirs, "b3", ours + 4, 0).awaitReady(PATIENCE);
    Thread.sleep(3_000);

    assertThat(own.getFirst().isReady()).as("a0 is still running").isTrue();
  }

  private List<Node> found(int cluster, List<String> names) {
    return IntStream.range(0, names.size())
        .mapToObj(i -> start(cluster, names.get(i), cluster + i, names.size()))
        .toList();
  }

  private Node start(int cluster, String name, int port, int founders) {
    NodeBuilder builder =
        Node.builder()
            .name(name)
            .address(address(port))
            .seeds(address(cluster), address(cluster + 1), address(cluster + 2))
            .dataFolder(folder.resolve(cluster + name))
            .set("repair-after-s", "12")
            .insecurePlaintext()
            .onFailure(_ -> {});
    Node node = (founders > 0 ? builder.founders(founders) : builder).start();
    running.add(node);
    return node;
  }

  private static String address(int port) {
    return "127.0.0.1:" + port;
  }
}
