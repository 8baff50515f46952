package dev.troupe.verify.nodes;

import dev.troupe.testkit.cluster.Damage;
import dev.troupe.testkit.cluster.ForkedCluster;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Nodes in three zones of a private network, all running one {@link NodeProgram}.
 *
 * {@snippet :
 * try (var cluster = RealCluster.start(folder, 3, Counting.class)) {
 *   cluster.node(0).ask("add 5");
 *   cluster.node(1).machine().killSilently();
 *   cluster.node(1).restart(Disk.EMPTY).awaitReady();
 * }
 * }
 */
public final class RealCluster implements AutoCloseable {
  private static final int ZONES = 3;

  private final LocalCluster network;
  private final Class<? extends NodeProgram> program;
  private final String[] jvmOptions;
  private final ForkedCluster forked;
  private final List<RealNode> nodes = new CopyOnWriteArrayList<>();

  private RealCluster(
      LocalCluster network, int size, Class<? extends NodeProgram> program, String[] jvmOptions) {
    this.network = network;
    this.program = program;
    this.jvmOptions = jvmOptions.clone();
    forked = ForkedCluster.init(network, size, ZONES);
    network.nodes().forEach(this::launch);
  }

  /**
   * Starts a new cluster, and waits until every node is ready. The logs are {@code
   * folder/NAME/log}.
   *
   * @param jvmOptions override the defaults, which are a heap of 1 GiB and at most 4 cores
   */
  public static RealCluster start(
      Path folder, int size, Class<? extends NodeProgram> program, String... jvmOptions) {
    var network = LocalCluster.openIsolated(folder);
    try {
      var cluster = new RealCluster(network, size, program, jvmOptions);
      cluster.nodes.forEach(RealNode::awaitReady);
      return cluster;
    } catch (RuntimeException | Error failure) {
      network.close();
      throw failure;
    }
  }

  /** Starts one more node, without waiting until it is ready. */
  public synchronized RealNode join() {
    return launch(forked.initJoiner());
  }

  /** Starts a node again on a new machine with an empty disk, whether or not it still runs. */
  public synchronized RealNode replace(RealNode original) {
    LocalNode machine = network.add();
    JavaCommand elsewhere =
        command(original.name())
            .withEnvironment("TROUPE_NODE_ADDRESS", machine.address())
            .withEnvironment("TROUPE_NODE_DATA", machine.dataFolder().toString());
    var node = new RealNode(machine, elsewhere);
    nodes.add(node);
    return node;
  }

  /** The node {@code n<index>}. */
  public RealNode node(int index) {
    return nodes.get(index);
  }

  /** The node of a name. */
  public RealNode node(String name) {
    return node(Integer.parseInt(name.substring(1)));
  }

  /** All nodes, whether running or not. */
  public List<RealNode> nodes() {
    return List.copyOf(nodes);
  }

  /** The nodes that are running or paused. */
  public List<RealNode> living() {
    return nodes.stream().filter(node -> node.machine().isAlive()).toList();
  }

  /** Drops all packets between these nodes and the others. */
  public Damage isolate(RealNode... side) {
    return network.isolate(Stream.of(side).map(RealNode::machine).toArray(LocalNode[]::new));
  }

  /** For the other faults of the network. */
  public LocalCluster network() {
    return network;
  }

  /** Kills every node. */
  @Override
  public void close() {
    network.close();
  }

  private RealNode launch(LocalNode machine) {
    var node = new RealNode(machine, command(machine.name()));
    nodes.add(node);
    return node;
  }

  private JavaCommand command(String name) {
    String file = forked.settingsOf(name).toString();
    int cores = Math.min(4, Runtime.getRuntime().availableProcessors());
    return JavaCommand.of(NodeMain.class, file, program.getName())
        .withJvmOptions("-Xmx1g", "-XX:ActiveProcessorCount=" + cores)
        .withJvmOptions("-Dlogback.configurationFile=logback-node.xml")
        .withJvmOptions(jvmOptions);
  }
}
