package dev.troupe.verify.fuzz;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** What can be fuzzed. The names are those on the command line. */
enum Target {
  cluster(
      "dev.troupe.cluster.stream",
      "dev.troupe.cluster.transport",
      "dev.troupe.cluster.codec",
      "dev.troupe.cluster.remote",
      "dev.troupe.process.message"),
  admin("dev.troupe.node.admin", "dev.troupe.node.inspect", "io.netty.handler.codec.http"),
  chat(
      "dev.troupe.tidewire.gateway",
      "dev.troupe.tidewire.chat",
      "io.netty.handler.codec.http",
      "com.nimbusds",
      "tools.jackson.core");

  /** The packages whose coverage guides the fuzzer. */
  final List<String> packages;

  Target(String... packages) {
    this.packages = List.of(packages);
  }

  /** Starts a node, with its files in {@code folder}. */
  Port open(Path folder) throws IOException {
    return switch (this) {
      case cluster -> new ClusterPort(folder);
      case admin -> new AdminPort(folder);
      case chat -> new ChatPort(folder);
    };
  }
}
