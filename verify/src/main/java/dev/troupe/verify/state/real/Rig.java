package dev.troupe.verify.state.real;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.view.Group;
import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A real cluster that runs {@link StateProgram}, and the steps that the checks have in common. */
final class Rig implements AutoCloseable {
  final RealCluster cluster;

  Rig(Path folder, int nodes, String... jvmOptions) {
    cluster = RealCluster.start(folder, nodes, StateProgram.class, jvmOptions);
  }

  RealNode node(int index) {
    return cluster.node(index);
  }

  /** Runs a command on all living nodes at once. */
  List<String> everywhere(String command) {
    return cluster.living().stream().map(node -> node.submit(command)).toList().stream()
        .map(CompletableFuture::join)
        .toList();
  }

  long total(String command) {
    return everywhere(command).stream().mapToLong(Long::parseLong).sum();
  }

  double most(String command) {
    return everywhere(command).stream().mapToDouble(Double::parseDouble).max().orElseThrow();
  }

  /** Waits until every living node has had so many more writes acknowledged. */
  void awaitWrites(int count) {
    for (RealNode node : cluster.living()) {
      long goal = Long.parseLong(node.ask("metric writesAcknowledged")) + count;
      await(
          node + " to write", () -> Long.parseLong(node.ask("metric writesAcknowledged")) >= goal);
    }
  }

  /** Waits until only the living are members, and every shard has its three copies. */
  void awaitRepair() {
    String living =
        cluster.living().stream().map(RealNode::name).sorted().collect(Collectors.joining(" "));
    await(
        "the members to be " + living,
        () -> everywhere("members").stream().allMatch(living::equals));
    await("three copies", () -> total("metric shardsShortOfCopies") == 0);
  }

  /** Whether the homes of every key, each read by itself, agree. */
  boolean replicasAgree() {
    return !cluster
        .living()
        .getFirst()
        .submit("replicas")
        .exceptionally(_ -> "|")
        .join()
        .contains("|");
  }

  /** Stops the load, and checks every replica against what the clients were told. */
  long checkHistory() {
    everywhere("stop");
    await("the replicas to agree", this::replicasAgree);
    var history = new History(cluster.nodes());
    RealNode reader = cluster.living().getFirst();
    for (int key = 0; key < Load.KEYS; key++) {
      List<String> homes = List.of(reader.ask("homes " + key).split(" "));
      check(homes.size() == Group.HOMES, "%s has only the homes %s", Load.key(key), homes);
      for (String home : homes) {
        history.checkReplica(key, home, read(reader, key, home));
      }
    }
    return history.acknowledged();
  }

  static Set<String> read(RealNode reader, int key, String home) {
    return new HashSet<>(List.of(reader.ask("read " + key + " " + home).split(" ")));
  }

  static long diskBytes(RealNode node) {
    try (Stream<Path> files = Files.list(stateFolder(node))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static Path stateFolder(RealNode node) {
    return node.machine().dataFolder().resolve("state");
  }

  static void await(String what, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      check(
          System.nanoTime() - start < RealNode.PATIENCE.toNanos(), "gave up waiting for %s", what);
      letPass(Duration.ofMillis(50));
    }
  }

  static void letPass(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(interruption);
    }
  }

  @Override
  public void close() {
    cluster.close();
  }
}
