package dev.troupe.testkit.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * JVMs on this machine that stand for a cluster. None outlives {@link #close}, or this process.
 * Thread-safe.
 *
 * {@snippet :
 * try (var cluster = LocalCluster.openIsolated(folder)) {
 *   LocalNode node = cluster.add();
 *   node.start(JavaCommand.of(Server.class, node.address(), node.dataFolder().toString()));
 *   try (var cut = cluster.isolate(node)) {
 *     node.ask("status", Duration.ofSeconds(5));
 *   }
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
  private final Path folder;
  private final @Nullable Namespace namespace;
  private final Loopback loopback = new Loopback();
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
  private final List<Jvm> jvms = new ArrayList<>();
  private boolean closed;

  private LocalCluster(Path folder, @Nullable Namespace namespace) {
    this.folder = folder;
    this.namespace = namespace;
  }

  /**
   * A cluster on this machine's own loopback device, where any program can reach it. It has every
   * fault but those of the network. Data and logs go under {@code folder}, and stay there.
   */
  public static LocalCluster open(Path folder) {
    return new LocalCluster(Folders.make(folder.toAbsolutePath()), null);
  }

  /**
   * A cluster in a private network, where packets can be dropped. Only its own nodes and {@link
   * #startClient clients} can reach it. It needs Linux with nftables, iproute2 and util-linux, but
   * no root, and leaves the machine's own firewall alone.
   */
  public static LocalCluster openIsolated(Path folder) {
    return new LocalCluster(Folders.make(folder.toAbsolutePath()), new Namespace());
  }

  /** Makes the next node, which is yet to be {@linkplain LocalNode#start started}. */
  public synchronized LocalNode add() {
    int index = nodes.size();
    var node = new LocalNode(this, index, loopback.host(index), loopback.port(index));
    nodes.add(node);
    return node;
  }

  /** All nodes, whether running or not. */
  public List<LocalNode> nodes() {
    return List.copyOf(nodes);
  }

  /** The node {@code n<index>}. */
  public LocalNode node(int index) {
    return nodes.get(index);
  }

  /** Where its files are. */
  public Path folder() {
    return folder;
  }

  /** Starts a JVM in the cluster's network that is on no side of any cut. */
  public Jvm startClient(String name, JavaCommand command) {
    return launch(name, command, folder.resolve(name + ".log"));
  }

  /** The words that run any other program in the cluster's network. */
  public List<String> inNetwork(List<String> command) {
    return namespace == null ? command : namespace.inside(command);
  }

  /** Drops all packets between different sides. A node on no side reaches all. */
  public Damage cut(List<List<LocalNode>> sides) {
    var matches = new ArrayList<>(towardsLaterSides(sides));
    matches.addAll(towardsLaterSides(sides.reversed()));
    return namespace().drop(matches);
  }

  /** Drops what each side sends to the sides after it, but not the other way. */
  public Damage cutOneWay(List<List<LocalNode>> sides) {
    return namespace().drop(towardsLaterSides(sides));
  }

  /** Drops all packets between these nodes and the others that there are now. */
  public Damage isolate(LocalNode... side) {
    return cut(List.of(List.of(side), allBut(List.of(side))));
  }

  /** Drops a share of the packets between nodes that come from or go to one of these. */
  public Damage losePackets(List<LocalNode> affected, int percent) {
    if (percent < 1 || percent > 99) {
      throw new IllegalArgumentException("the loss must be from 1 to 99 percent, not " + percent);
    }
    var matches = new ArrayList<>(between(affected, nodes));
    matches.addAll(between(allBut(affected), affected));
    matches.replaceAll(match -> match + " numgen random mod 100 < " + percent);
    return namespace().drop(matches);
  }

  /**
   * Drops a share of what each of these nodes sends to others, and all that is beyond a rate.
   *
   * @param lossPercent 0 for none
   * @param bytesASecond 0 for no limit
   */
  public Damage degrade(List<LocalNode> senders, int lossPercent, long bytesASecond) {
    if (lossPercent < 0 || lossPercent > 99 || bytesASecond < 0) {
      throw new IllegalArgumentException(
          "the loss must be from 0 to 99 percent, and the rate at least 0");
    }
    var matches = new ArrayList<String>();
    for (LocalNode sender : senders) {
      for (String sent : between(List.of(sender), allBut(List.of(sender)))) {
        if (lossPercent > 0) {
          matches.add(sent + " numgen random mod 100 < " + lossPercent);
        }
        if (bytesASecond > 0) {
          // A packet on loopback may have 64 KiB, and must fit.
          matches.add(sent + " limit rate over " + bytesASecond + " bytes/second burst 64 kbytes");
        }
      }
    }
    return namespace().drop(matches);
  }

  /** Resets a node's TCP connections to other nodes, once, and returns how many there were. */
  public int resetConnections(LocalNode node) {
    List<String> others = allBut(List.of(node)).stream().map(LocalNode::host).toList();
    return others.isEmpty() ? 0 : namespace().reset(node.host(), others);
  }

  /** Kills every JVM, and waits until they are gone. */
  @Override
  public synchronized void close() {
    closed = true;
    jvms.forEach(Jvm::discard);
    if (namespace != null) {
      namespace.close();
    }
    jvms.forEach(Jvm::kill);
  }

  synchronized Jvm launch(String name, JavaCommand command, Path log) {
    if (closed) {
      throw new IllegalStateException("the cluster is closed");
    }
    var jvm = new Jvm(name, inNetwork(Nursery.tied(command.words())), command.environment(), log);
    jvms.add(jvm);
    return jvm;
  }

  Namespace namespace() {
    if (namespace == null) {
      throw new IllegalStateException("network faults need LocalCluster.openIsolated");
    }
    return namespace;
  }

  private List<LocalNode> allBut(List<LocalNode> some) {
    return nodes.stream().filter(node -> !some.contains(node)).toList();
  }

  private static List<String> towardsLaterSides(List<List<LocalNode>> sides) {
    var matches = new ArrayList<String>();
    for (int from = 0; from < sides.size(); from++) {
      for (int to = from + 1; to < sides.size(); to++) {
        matches.addAll(between(sides.get(from), sides.get(to)));
      }
    }
    return matches;
  }

  private static List<String> between(List<LocalNode> senders, List<LocalNode> receivers) {
    return senders.isEmpty() || receivers.isEmpty()
        ? List.of()
        : List.of("ip saddr " + hosts(senders) + " ip daddr " + hosts(receivers));
  }

  private static String hosts(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::host).collect(Collectors.joining(", ", "{ ", " }"));
  }
}
