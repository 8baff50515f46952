package dev.troupe.tidewire.load;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.ClusterFolder;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import java.nio.file.Path;
import java.util.List;

/** The name and the TLS files of a benchmark's cluster: those of one node, which all nodes copy. */
public final class Certificates {
  private static final ClusterFolder.Plan TEMPLATE =
      new ClusterFolder.Plan("any", new Address("127.0.0.1", 1), "any", Path.of("unused"));

  private Certificates() {}

  /** Makes them in {@code folder}. */
  public static void make(Path folder) {
    ClusterFolder.init(folder, List.of(TEMPLATE));
  }

  /** A node's own name, zone, address, seeds and data folder are still to be set. */
  static NodeBuilder builder(Path folder) {
    return Node.builder().file(ClusterFolder.open(folder).configuration(TEMPLATE.name()));
  }
}
