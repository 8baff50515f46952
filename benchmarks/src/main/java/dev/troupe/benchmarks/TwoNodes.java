package dev.troupe.benchmarks;

import dev.troupe.cluster.Factory;
import dev.troupe.cluster.view.Address;
import dev.troupe.node.ClusterFolder;
import dev.troupe.node.Node;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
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

/** A whole cluster with TLS: one node in this JVM, and one in another with the same options. */
final class TwoNodes implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  final Node near;

  private final LocalCluster machines;
  private final LocalNode far;

  TwoNodes() throws IOException {
    machines = LocalCluster.open(Files.createTempDirectory("troupe-micro"));
    LocalNode here = machines.add();
    far = machines.add();
    var folder =
        ClusterFolder.init(machines.folder().resolve("settings"), List.of(plan(here), plan(far)));
    List<String> options = ManagementFactory.getRuntimeMXBean().getInputArguments();
    far.start(
        JavaCommand.of(TwoNodes.class, folder.configuration(far.name()).toString())
            .withJvmOptions(options.toArray(String[]::new)));
    near = Node.fromFile(folder.configuration(here.name())).start().awaitReady(PATIENCE);
    while (!far.jvm().receive(PATIENCE).equals("ready")) {
      // Its log may come this way too.
    }
  }

  /** The far node, which runs until its input ends. */
  public static void main(String[] arguments) {
    try (Node node = Node.fromFile(Path.of(arguments[0])).start()) {
      node.cluster().define(RoundTrip.ECHO, _ -> RoundTrip.echo());
      node.cluster().define(RemoteOneWay.SINK, _ -> new RemoteOneWay.Sink());
      node.awaitReady(PATIENCE);
      IO.println("ready");
      IO.readln();
    }
  }

  <M> Pid<M> startFar(Factory<String, M> factory) {
    return near.cluster().start(far.name(), factory, "", PATIENCE);
  }

  <M> Pid<M> startFar(Context<?> self, Factory<String, M> factory, SpawnOptions options) {
    return near.cluster().start(self, far.name(), factory, "", options, PATIENCE);
  }

  @Override
  public void close() throws IOException {
    far.jvm().send("stop");
    far.jvm().awaitExit(PATIENCE);
    near.close();
    machines.close();
    try (Stream<Path> files = Files.walk(machines.folder())) {
      files.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
    }
  }

  private static ClusterFolder.Plan plan(LocalNode node) {
    return new ClusterFolder.Plan(
        node.name(), Address.parse(node.address()), node.name(), node.dataFolder());
  }
}
