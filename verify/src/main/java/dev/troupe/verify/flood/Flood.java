package dev.troupe.verify.flood;

import static dev.troupe.cluster.simulation.Violation.check;
import static java.util.stream.Collectors.joining;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.admin.Endpoint;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.Jvm;
import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/verify flood}. */
@Command(
    name = "flood",
    description = {
      "Floods the cluster, admin and chat ports of three real nodes, in a private network.",
      "Memory must level off, no stream may end, every probe must be answered, and a node must join."
    })
public final class Flood implements Callable<Integer> {
  private static final int SAMPLES = 10;
  private static final int LOOKS_BEFORE_THE_CROWDS = 6;
  private static final long ALLOWED_GROWTH_BYTES = 16 << 20;

  /** What piles up only until a deadline levels off too, but higher. */
  private static final long ALLOWED_FOR_STRANGERS_BYTES = 32 << 20;

  private static final Duration TO_JOIN = Duration.ofSeconds(30);

  @Option(names = "--seconds", description = "How long the floods last. Default: 300.")
  private int seconds = 300;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("troupe-flood");
    try (var cluster = RealCluster.start(folder, 3, Target.class, "-Xmx512m")) {
      run(cluster);
    } catch (AssertionError | RuntimeException failure) {
      IO.println("FAILED: " + failure + "\n  The nodes' logs are in " + folder);
      return 1;
    }
    try (var files = Files.walk(folder)) {
      for (Path file : files.toList().reversed()) {
        Files.delete(file);
      }
    }
    IO.println("The nodes withstood it.");
    return 0;
  }

  private void run(RealCluster cluster) throws InterruptedException {
    List<RealNode> flooded = cluster.nodes();
    long before = most(flooded, "memory");
    IO.println("before: %d MiB live".formatted(before >> 20));
    Jvm stranger =
        cluster
            .network()
            .startClient(
                "stranger",
                JavaCommand.of(
                    Flooder.class,
                    flooded.stream().map(node -> node.machine().address()).collect(joining(",")),
                    flooded.stream().map(Flood::adminAddress).collect(joining(",")),
                    flooded.stream().map(Flood::chatAddress).collect(joining(","))));
    // The crowds would push the deaf strangers out before anything could pile up for them.
    for (int look = 0; look < LOOKS_BEFORE_THE_CROWDS; look++) {
      Thread.sleep(Duration.ofSeconds(2));
      long held = most(flooded, "memory") - before;
      check(held < ALLOWED_FOR_STRANGERS_BYTES, "deaf strangers hold %d bytes", held);
    }
    stranger.ask("crowds", RealNode.PATIENCE);
    List<Long> memory = new ArrayList<>();
    for (int sample = 1; sample <= SAMPLES; sample++) {
      Thread.sleep(Duration.ofSeconds(seconds).dividedBy(SAMPLES));
      memory.add(most(flooded, "memory"));
      flooded.forEach(node -> node.ask("write"));
      String[] counts = stranger.ask("counts", RealNode.PATIENCE).split(" ");
      IO.println(
          "%4d s: %d MiB live, %d files; %s hellos, %s half requests, %s MiB from the deaf; %s probes, %s failed, slowest %s ms"
              .formatted(
                  sample * seconds / SAMPLES,
                  memory.getLast() >> 20,
                  most(flooded, "files"),
                  counts[0],
                  counts[1],
                  counts[5],
                  counts[2],
                  counts[3],
                  counts[4]));
      check(Long.parseLong(counts[2]) > 0 && counts[3].equals("0"), "probes were not answered");
      check(memory.getLast() < before + ALLOWED_FOR_STRANGERS_BYTES, "strangers hold too much");
      cluster.nodes().forEach(it -> check(it.events().isEmpty(), "%s saw %s", it, it.events()));
      if (sample == SAMPLES / 3) {
        join(cluster);
      } else if (sample == 2 * SAMPLES / 3) {
        // Both ends of these streams are flooded, and they must find each other again in time.
        cluster.network().resetConnections(flooded.getFirst().machine());
      }
    }
    long early = Collections.max(memory.subList(0, SAMPLES / 2));
    long late = Collections.max(memory.subList(SAMPLES / 2, SAMPLES));
    check(late < early + ALLOWED_GROWTH_BYTES, "memory grew from %d to %d bytes", early, late);
  }

  private static void join(RealCluster cluster) {
    long began = System.nanoTime();
    String reached = cluster.join().awaitReady().ask("reachable");
    Duration took = Duration.ofNanos(System.nanoTime() - began);
    IO.println("a node joined in %d ms, and reaches %s".formatted(took.toMillis(), reached));
    check(took.compareTo(TO_JOIN) < 0 && reached.split(" ").length == 3, "it did not join well");
  }

  private static long most(List<RealNode> nodes, String measure) {
    return nodes.stream().mapToLong(node -> Long.parseLong(node.ask(measure))).max().orElseThrow();
  }

  private static String chatAddress(RealNode node) {
    return new Address(Address.parse(node.machine().address()).host(), Target.CHAT_PORT).toString();
  }

  private static String adminAddress(RealNode node) {
    try {
      Path file = node.machine().dataFolder().resolve(Endpoint.URL_FILE);
      return URI.create(Files.readString(file).strip()).getAuthority();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
