package dev.troupe.node;

import dev.troupe.cluster.view.Address;
import java.nio.file.Path;
import java.util.List;

/** What {@code bin/troupe init} makes. */
public final class ClusterFolder {
  /** One node to be. */
  public record Plan(String name, Address address, String zone, Path dataFolder) {}

  private final Path folder;

  private ClusterFolder(Path folder) {
    this.folder = folder;
  }

  /** Makes a new cluster, which forms once all these nodes have started. */
  public static ClusterFolder init(Path folder, List<Plan> founders) {
    return new ClusterFolder(folder);
  }

  /** The folder of an earlier {@link #init}. */
  public static ClusterFolder open(Path folder) {
    return new ClusterFolder(folder);
  }

  /** Prepares a node that joins later, and returns its {@link #configuration}. */
  public Path add(Plan node) {
    return configuration(node.name());
  }

  /** The file to start a node from. */
  public Path configuration(String name) {
    return folder.resolve(name).resolve("troupe.properties");
  }
}
