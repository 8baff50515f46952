package dev.troupe.verify.faults.command;

import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import dev.troupe.verify.faults.load.Load;
import dev.troupe.verify.faults.nemesis.Disks;
import dev.troupe.verify.faults.nemesis.Fault;
import dev.troupe.verify.faults.nemesis.Fleet;
import dev.troupe.verify.faults.nemesis.Storms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Nodes, clients and faults on this machine, in a private network. */
record LocalRun(
    Path folder, long seed, int nodes, Duration duration, List<Fault> faults, Load load) {
  /** With fewer cores, compiling would take most of them after each restart. */
  private static final int CORES_FOR_THE_OPTIMIZER = 8;

  /** Odd seeds remove a silent node quickly, so that seats and data move all the time. */
  int repairAfterSeconds() {
    return seed % 2 == 0 ? 60 : 10;
  }

  History run() throws IOException {
    RunClock clock = RunClock.of(histories(), Instant.now());
    Files.writeString(secret(), UUID.randomUUID() + "" + UUID.randomUUID());
    try (var recorder = new Recorder(histories(), "faults", clock);
        var network = LocalCluster.openIsolated(folder);
        var fleet = new Fleet(network, nodes, this::node, recorder)) {
      List<String> gateways = network.nodes().stream().map(LocalRun::gateway).toList();
      network.startClient("clients", part("clients", gateways));
      new Storms(fleet, recorder, seed, faults).rage(duration);
    }
    return History.read(histories());
  }

  private JavaCommand node(LocalNode node, Path settings) {
    var arguments = new ArrayList<>(List.of(settings.toString(), "--listen", gateway(node)));
    if (faults.contains(Fault.SLOW_DISK)
        || faults.contains(Fault.HUNG_DISK)
        || faults.contains(Fault.RESTART_BESIDE_HUNG_DISK)) {
      arguments.add("--sync-delays=" + Disks.delaysOf(node));
    }
    return part("node", arguments)
        .withEnvironment("TROUPE_NODE_REPAIR_AFTER_S", Integer.toString(repairAfterSeconds()));
  }

  private JavaCommand part(String role, List<String> arguments) {
    var words = new ArrayList<>(List.of(role, "--histories", histories().toString()));
    words.addAll(List.of("--secret", secret().toString(), "--origin", "0"));
    words.addAll(
        List.of("--slowdown", Integer.toString(load.slowdown()), "--basic=" + load.basic()));
    words.add("--mild=" + load.mild());
    words.addAll(arguments);
    boolean small = Runtime.getRuntime().availableProcessors() < CORES_FOR_THE_OPTIMIZER;
    return JavaCommand.of(Part.class, words.toArray(String[]::new))
        .withJvmOptions("-Xmx768m", "-XX:+ExitOnOutOfMemoryError", "-XX:ActiveProcessorCount=2")
        .withJvmOptions("-XX:+UseG1GC", "-XX:TieredStopAtLevel=" + (small ? 1 : 4))
        .withJvmOptions(
            "-Djava.io.tmpdir=" + folder, "-Dlogback.configurationFile=logback-node.xml");
  }

  private static String gateway(LocalNode node) {
    return node.host() + ":" + (node.port() + 1);
  }

  private Path histories() {
    return folder.resolve("histories");
  }

  private Path secret() {
    return folder.resolve("secret");
  }
}
