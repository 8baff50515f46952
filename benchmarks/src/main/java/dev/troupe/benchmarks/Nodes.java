package dev.troupe.benchmarks;

import dev.troupe.cluster.Factory;
import dev.troupe.node.Node;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import dev.troupe.testkit.cluster.ForkedCluster;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A whole cluster with TLS: one node in this JVM, and each other in a JVM with the same options.
 */
final class Nodes implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final LocalCluster machines;
  private final ForkedCluster forked;
  private final LocalNode here;
  private final List<LocalNode> far;
  private @Nullable Node near;

  private Nodes(int farNodes, boolean nearFounds) throws IOException {
    machines = LocalCluster.open(Files.createTempDirectory("troupe-micro"));
    int founders = farNodes + (nearFounds ? 1 : 0);
    forked = ForkedCluster.init(machines, founders, farNodes + 1);
    here = nearFounds ? machines.node(0) : forked.initJoiner();
    far = machines.nodes().stream().filter(node -> node != here).toList();
    List<String> options = ManagementFactory.getRuntimeMXBean().getInputArguments();
    for (LocalNode node : far) {
      node.start(
          JavaCommand.of(Nodes.class, forked.settingsOf(node.name()).toString())
              .withJvmOptions(options.toArray(String[]::new)));
    }
    if (nearFounds) {
      near().awaitReady(PATIENCE);
    }
    far.forEach(Nodes::awaitReady);
  }

  /** A cluster of the near node and so many others. */
  static Nodes withFar(int farNodes) throws IOException {
    return new Nodes(farNodes, true);
  }

  /** A cluster that the near node joins only when it is first asked for. */
  static Nodes onlyFar(int farNodes) throws IOException {
    return new Nodes(farNodes, false);
  }

  /** A far node, which obeys each line of its input. */
  public static void main(String[] arguments) {
    try (Node node = Node.fromFile(Path.of(arguments[0])).start()) {
      node.cluster().define(RoundTrip.ECHO, _ -> RoundTrip.echo());
      node.cluster().define(RemoteOneWay.SINK, _ -> new RemoteOneWay.Sink());
      node.cluster().define(Registrations.REGISTRAR, _ -> Registrations.registrar(node));
      node.cluster().define(Saves.DRIVER, _ -> new Saves.Driver(node));
      node.awaitReady(PATIENCE);
      IO.println("ready");
      while ("fill".equals(IO.readln())) {
        KeysToJoiner.fill(node.state());
        IO.println("ready");
      }
    }
  }

  Node near() {
    if (near == null) {
      near = Node.fromFile(forked.settingsOf(here.name())).start();
    }
    return near;
  }

  void fillFromFar() {
    far.getFirst().jvm().send("fill");
    awaitReady(far.getFirst());
  }

  <M> Pid<M> startFar(Factory<String, M> factory) {
    return near().cluster().start(far.getFirst().name(), factory, "", PATIENCE);
  }

  <M> List<Pid<M>> startOnAllFar(Factory<String, M> factory) {
    return far.stream()
        .map(it -> near().cluster().start(it.name(), factory, "", PATIENCE))
        .toList();
  }

  <M> Pid<M> startFar(Context<?> self, Factory<String, M> factory, SpawnOptions options) {
    return near().cluster().start(self, far.getFirst().name(), factory, "", options, PATIENCE);
  }

  @Override
  public void close() throws IOException {
    far.forEach(node -> node.jvm().send("stop"));
    far.forEach(node -> node.jvm().awaitExit(PATIENCE));
    if (near != null) {
      near.close();
    }
    machines.close();
    try (Stream<Path> files = Files.walk(machines.folder())) {
      files.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
    }
  }

  private static void awaitReady(LocalNode node) {
    while (!node.jvm().receive(PATIENCE).equals("ready")) {
      // Its log may come this way too.
    }
  }
}
