package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Address;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.ClusterFolder.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D5: the guide must not call it harmless to put back some folders if that loses writes. */
class PuttingBackSomeFoldersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final int NODES = 5;

  private final List<Node> nodes = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void stopAll() {
    nodes.forEach(Node::close);
    nodes.clear();
  }

  @Test
  @KnownBug("D5")
  void threeOfFive() throws IOException {
    int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
    ClusterFolder.init(folder, IntStream.range(0, NODES).mapToObj(i -> plan(i, port)).toList());
    startAll(0);
    stopAll();
    for (int i = 0; i < NODES; i++) {
      copy(folder.resolve("n" + i).resolve("data"), folder.resolve("n" + i).resolve("backup"));
    }
    startAll(0);
    List<String> keys = IntStream.range(0, 200).mapToObj(i -> "order/" + i).toList();
    keys.forEach(key -> nodes.getFirst().state().flag(key).enable().retrying(PATIENCE).join());
    stopAll();

    startAll(3);
    long lost =
        keys.stream().filter(key -> !nodes.getLast().state().flag(key).read().join()).count();

    boolean callsItHarmless =
        Files.readString(Path.of("../docs/operations.md"))
            .replaceAll("\\s+", " ")
            .contains("Putting back some does no harm and undoes nothing");
    assertThat(lost > 0 && callsItHarmless)
        .as("%d of %d acknowledged writes are gone, and the guide promises none", lost, keys.size())
        .isFalse();
  }

  private void startAll(int restored) {
    for (int i = 0; i < NODES; i++) {
      nodes.add(
          Node.fromFile(ClusterFolder.open(folder).configuration("n" + i))
              .dataFolder(folder.resolve("n" + i).resolve(i < restored ? "backup" : "data"))
              .set("shards", "64")
              .onFailure(_ -> {})
              .start());
    }
    nodes.forEach(node -> node.awaitReady(PATIENCE));
  }

  private static Plan plan(int i, int port) {
    return new Plan("n" + i, new Address("127.0.0.1", port + i), "z" + i % 3, Path.of("data"));
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
