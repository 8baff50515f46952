package dev.troupe.node;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.ClusterFolder.Plan;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Clusters for tests that run their nodes in one JVM. */
final class Plans {
  private Plans() {}

  static List<Plan> threeOnLoopback() {
    int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
    return IntStream.range(0, 3)
        .mapToObj(i -> new Plan("n" + i, new Address("127.0.0.1", port + i), "z", Path.of("data")))
        .toList();
  }
}
