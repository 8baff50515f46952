package dev.troupe.tidewire.demo;

import dev.troupe.testkit.cluster.ForkedCluster;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The demo's nodes. */
final class Fleet implements AutoCloseable {
  private static final int NODES = 5;
  private static final int PORTS_PER_NODE = 10;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final List<NodeProcess> nodes = new ArrayList<>();

  /** Prepares the nodes, with the rooms dealt out among them. */
  Fleet(Path folder, Path secret, List<String> rooms) {
    cluster = LocalCluster.open(folder);
    var forked = ForkedCluster.init(cluster, NODES, 1, Fleet::freePort);
    for (LocalNode machine : forked.founders()) {
      var arguments = new ArrayList<String>();
      arguments.add(forked.settingsOf(machine.name()).toString());
      arguments.add(secret.toString());
      for (int room = machine.index(); room < rooms.size(); room += NODES) {
        arguments.add(rooms.get(room));
      }
      var command = JavaCommand.of(DemoNode.class, arguments.toArray(String[]::new));
      nodes.add(new NodeProcess(machine, command));
    }
  }

  void startAll() {
    nodes.forEach(NodeProcess::start);
  }

  void awaitReady() throws InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    for (NodeProcess node : nodes) {
      node.awaitReady(deadline);
    }
  }

  List<NodeProcess> nodes() {
    return List.copyOf(nodes);
  }

  Optional<NodeProcess> node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findAny();
  }

  /** As a load balancer would choose: a ready node with the fewest clients. */
  Optional<NodeReport> nodeForClient() {
    var drawn = new ArrayList<>(nodes);
    Collections.shuffle(drawn);
    return drawn.stream()
        .flatMap(node -> node.report().filter(NodeReport::ready).stream())
        .min(Comparator.comparingInt(NodeReport::sessions));
  }

  @Override
  public void close() {
    cluster.close();
  }

  private static int freePort(LocalNode machine) {
    return IntStream.range(machine.port(), machine.port() + PORTS_PER_NODE)
        .filter(candidate -> isFree(machine.host(), candidate))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("No free port near " + machine.address()));
  }

  private static boolean isFree(String host, int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getByName(host))) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
