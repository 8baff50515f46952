package dev.troupe.verify.faults.command;

import dev.troupe.cluster.view.Address;
import dev.troupe.testkit.cluster.SlowSyncs;
import dev.troupe.verify.faults.load.LoadedNode;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code bin/verify faults node}. A line {@code ID COMMAND} on its input gets {@code ID ANSWER}.
 */
@Command(name = "node", description = "Runs one node under load until it is killed.")
final class RunNode implements Runnable {
  @Mixin private final Site site = new Site();

  @Parameters(paramLabel = "FILE", description = "The node's settings, from 'bin/troupe init'.")
  private Path settings = Path.of("");

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where chat clients connect.")
  private String listen = "";

  @Option(
      names = "--sync-delays",
      paramLabel = "FOLDER",
      description = "A file in it named 200 delays each sync by 200 ms.")
  private @Nullable Path syncDelays;

  private static Duration delayToldIn(Path folder) {
    String[] names = folder.toFile().list();
    return Duration.ofMillis(
        names == null ? 0 : Stream.of(names).mapToLong(Long::parseLong).max().orElse(0));
  }

  @Override
  public void run() {
    if (syncDelays instanceof Path folder) {
      SlowSyncs.delayBy(() -> delayToldIn(folder));
    }
    Address address = Address.parse(listen);
    var socket = new InetSocketAddress(address.host(), address.port());
    var node =
        LoadedNode.start(
            settings, site.tokens(), socket, site.histories, site.clock(), site.load());
    for (String line; (line = IO.readln()) != null; ) {
      List<String> words = List.of(line.split(" "));
      Thread.ofPlatform().daemon().start(() -> answer(node, words));
    }
    // A node that fails ends the JVM itself, with its own status.
    new CompletableFuture<>().join();
  }

  private static void answer(LoadedNode node, List<String> words) {
    String answer;
    try {
      answer = node.obey(words.subList(1, words.size()));
    } catch (RuntimeException failure) {
      answer = "failed: " + failure;
    }
    IO.println(words.getFirst() + " " + answer);
  }
}
