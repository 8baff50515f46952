package dev.troupe.tidewire.bench;

import dev.troupe.cluster.OpenFiles;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.Jvm;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The settings of a run whose clients are in processes of their own, and connect to the gateways.
 *
 * @param clientCores shared by the client processes
 * @param framesPerSecond as for {@code serve}
 * @param reconnects how often all clients reconnect at once before the warm-up
 */
public record Sockets(Machine clientCores, int framesPerSecond, int reconnects) {
  /** Of the ten ports that a node has. */
  private static final int GATEWAY_PORT = 5;

  /** The gateway keeps some sockets for refusals, and a dropped connection lingers. */
  private static final int SPARE_FILES = 512;

  /** A client's pauses would count as the server's latency, and this collector has next to none. */
  public static final List<String> CLIENT_OPTIONS =
      List.of("-XX:+UseZGC", "-Xmx2g", "-XX:+ExitOnOutOfMemoryError");

  /** Refuses a workload that cannot run this way, and writes the secret for the tokens. */
  void prepare(Workload workload, Path folder) throws IOException {
    for (Event event : workload.events()) {
      if (event instanceof Event.Crash || event instanceof Event.SlowReceivers) {
        throw new IllegalArgumentException(
            "The event '%s' reaches into sessions, so it cannot run with --sockets"
                .formatted(event.kind()));
      }
    }
    OpenFiles files = OpenFiles.ofThisJvm();
    long most = mostClientsOnANode(new World(workload));
    if (most > files.forApplication() - SPARE_FILES) {
      throw new IllegalArgumentException(
          "One node would have %d clients, but a process may open only %d files (ulimit -n). Lower 'users_per_node'"
              .formatted(most, files.limit()));
    }
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    Files.writeString(Files.createFile(secret(folder), ownerOnly), UUID.randomUUID().toString());
  }

  List<String> nodeArguments(LocalNode node, Path folder) {
    return List.of(
        "--listen=" + gateway(node),
        "--secret=" + secret(folder),
        "--frames-per-second=" + framesPerSecond);
  }

  /** Starts one process for each of the first nodes. */
  List<Jvm> startClients(LocalCluster cluster, Workload workload, Class<?> main, Path folder) {
    String gateways =
        cluster.nodes().stream()
            .map(node -> "ws://" + gateway(node) + "/chat")
            .collect(Collectors.joining(","));
    return IntStream.range(0, workload.nodes())
        .mapToObj(
            index ->
                cluster.startClient(
                    "c" + index,
                    JavaCommand.of(
                            main,
                            "clients",
                            folder.resolve("workload.json").toString(),
                            "--index=" + index,
                            "--gateways=" + gateways,
                            "--secret=" + secret(folder),
                            "--out=" + folder.resolve("results"),
                            "--reconnects=" + reconnects)
                        .withJvmOptions(CLIENT_OPTIONS.toArray(String[]::new))
                        .onCpus(clientCores.all())))
        .toList();
  }

  private static long mostClientsOnANode(World world) {
    var hosting = new Hosting(world);
    long most = 0;
    for (int moves = 0; moves <= hosting.moves().size(); moves++) {
      long[] clients = new long[world.workload().nodesEver()];
      for (int user = 0; user < world.workload().users(); user++) {
        most = Math.max(most, clients[hosting.host(user, moves)] += world.sessions(user));
      }
    }
    return most;
  }

  private static String gateway(LocalNode node) {
    return node.host() + ":" + (node.port() + GATEWAY_PORT);
  }

  private static Path secret(Path folder) {
    return folder.resolve("secret");
  }
}
