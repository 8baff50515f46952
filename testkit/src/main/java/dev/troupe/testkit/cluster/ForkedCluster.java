package dev.troupe.testkit.cluster;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.ClusterFolder;
import dev.troupe.node.ClusterFolder.Plan;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * A Troupe cluster with a JVM for each node: the nodes of a {@link LocalCluster}, each with a
 * certificate and a settings file for {@code Node.fromFile}. Thread-safe.
 */
public final class ForkedCluster {
  private final LocalCluster network;
  private final int zones;
  private final ToIntFunction<LocalNode> port;
  private final List<LocalNode> founders;
  private final ClusterFolder settings;

  private ForkedCluster(LocalCluster network, int size, int zones, ToIntFunction<LocalNode> port) {
    if (zones < 1) {
      throw new IllegalArgumentException("a cluster needs at least 1 zone, not " + zones);
    }
    this.network = network;
    this.zones = zones;
    this.port = port;
    founders = Stream.generate(network::add).limit(size).toList();
    settings =
        ClusterFolder.init(
            network.folder().resolve("settings"), founders.stream().map(this::plan).toList());
  }

  /** Adds so many founders to a network, dealt out among zones, and starts none. */
  public static ForkedCluster init(LocalCluster network, int size, int zones) {
    return init(network, size, zones, LocalNode::port);
  }

  /** The same, where each node listens on a port of the caller's choice. */
  public static ForkedCluster init(
      LocalCluster network, int size, int zones, ToIntFunction<LocalNode> port) {
    return new ForkedCluster(network, size, zones, port);
  }

  /** The nodes that it began with. */
  public List<LocalNode> founders() {
    return founders;
  }

  /** Adds a node that joins the cluster once it is started. */
  public synchronized LocalNode initJoiner() {
    LocalNode joiner = network.add();
    settings.add(plan(joiner));
    return joiner;
  }

  /** The settings file of the node of this name. */
  public Path settingsOf(String name) {
    return settings.configuration(name);
  }

  private Plan plan(LocalNode node) {
    var address = new Address(node.host(), port.applyAsInt(node));
    return new Plan(node.name(), address, "z" + node.index() % zones, node.dataFolder());
  }
}
