package dev.troupe.testkit.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A network of its own, with only a loopback device. Making one needs no root. */
final class Namespace implements AutoCloseable {
  private final String nsenter = Tools.require("nsenter", "util-linux");
  private final String nft = Tools.require("nft", "nftables");
  private final String ss = Tools.require("ss", "iproute2");

  /** Keeps the namespace alive until its input is closed. */
  private final Process holder;

  /** A namespace of users costs the nodes the privileges that they would have without it. */
  private final boolean needsUser;

  private int tables;

  Namespace() {
    String script = Tools.require("ip", "iproute2") + " link set lo up && echo ready && exec cat";
    String unshare = Tools.require("unshare", "util-linux");
    needsUser = !mayUnshare(unshare);
    var words = new ArrayList<>(List.of(unshare, "--net", "/bin/sh", "-c", script));
    if (needsUser) {
      words.add(1, "--map-root-user");
    }
    holder = Nursery.start(new ProcessBuilder(words).redirectErrorStream(true));
    try {
      String answer = holder.inputReader().readLine();
      if (!"ready".equals(answer) || networkOf("self").equals(networkOf("" + holder.pid()))) {
        throw new IOException(answer);
      }
      run(nft, "list ruleset");
    } catch (IOException | LocalClusterException failure) {
      close();
      throw new LocalClusterException(
          "network faults need nftables in a private network namespace, and this system does not"
              + " allow that (try 'unshare -rn nft list ruleset')",
          failure);
    }
  }

  private static boolean mayUnshare(String unshare) {
    var trial = new ProcessBuilder(unshare, "--net", "/bin/sh", "-c", ":");
    return Nursery.start(trial.redirectError(ProcessBuilder.Redirect.DISCARD))
            .onExit()
            .join()
            .exitValue()
        == 0;
  }

  /** The command that runs another inside. */
  List<String> inside(List<String> command) {
    if (!holder.isAlive()) {
      throw new LocalClusterException("the cluster's network is closed");
    }
    var words = new ArrayList<String>();
    words.addAll(List.of(nsenter, "--target", Long.toString(holder.pid())));
    words.addAll(
        needsUser ? List.of("--user", "--net", "--preserve-credentials") : List.of("--net"));
    words.addAll(command);
    return words;
  }

  /**
   * Drops the packets that fit any of the nftables matches, from one instant on. They are dropped
   * on arrival: at departure, the sender would be told.
   */
  synchronized Damage drop(List<String> matches) {
    String table = "table ip damage" + tables++;
    String rules = matches.stream().map(match -> match + " drop; ").collect(Collectors.joining());
    run(nft, table + " { chain arriving { type filter hook input priority 0; " + rules + "}; }");
    // Adding first makes it harmless to heal twice.
    return () -> run(nft, "add " + table + "; delete " + table);
  }

  /** Resets the connections between one host and some others, and returns how many. */
  int reset(String host, List<String> others) {
    String filter = "src " + host + " and ( dst " + String.join(" or dst ", others) + " )";
    List<String> before = connections(filter);
    run(ss, "--kill", "--tcp", "--numeric", "state", "established", filter);
    if (connections(filter).stream().anyMatch(before::contains)) {
      throw new LocalClusterException(
          "this kernel cannot reset connections: it lacks CONFIG_INET_DIAG_DESTROY");
    }
    return before.size();
  }

  @Override
  public void close() {
    holder.destroyForcibly();
  }

  private List<String> connections(String filter) {
    return run(ss, "--no-header", "--tcp", "--numeric", "state", "established", filter)
        .lines()
        .map(line -> line.strip().split("\\s+"))
        .map(columns -> columns[2] + " " + columns[3])
        .toList();
  }

  private String run(String... command) {
    return Tools.run(inside(List.of(command)));
  }

  private static Path networkOf(String process) throws IOException {
    return Files.readSymbolicLink(Path.of("/proc", process, "ns", "net"));
  }
}
