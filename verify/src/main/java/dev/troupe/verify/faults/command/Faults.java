package dev.troupe.verify.faults.command;

import dev.troupe.verify.faults.check.Judgement;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.load.Load;
import dev.troupe.verify.faults.nemesis.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/verify faults}. */
@Command(
    name = "faults",
    description = "Loads real nodes, inflicts faults, and checks what clients saw.",
    subcommands = {RunNode.class, RunClients.class, Judge.class})
public final class Faults implements Callable<Integer> {
  static final String BASIC =
      "Leaves out registers, flags, maps, topics and users that keep moving.";
  static final String MILD =
      "Leaves out large and slow messages, slow stop hooks, second writers and agreed reads, and the faults from HOMES_CUT on.";

  @Option(names = "--seed", description = "Draws the faults. Default: any.")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000);

  @Option(names = "--seconds", description = "For how long faults begin. Default: 120.")
  private int seconds = 120;

  @Option(names = "--nodes", description = "From 5 to 9. Default: 5 to 7, by the seed.")
  private @Nullable Integer nodes;

  @Option(names = "--slowdown", description = "Divides the load. Default: what the cores can bear.")
  private int slowdown;

  // This lets a small machine bear the rest of the load at its full rate: on two cores the cluster
  // was whole again in 12 s, and with the whole load not within 120 s. It is off because it checks
  // fewer promises. Use it on two cores, beside a slowed run without it
  // (journal/checking-from-outside.md).
  @Option(names = "--basic", description = BASIC)
  private boolean basic;

  // This keeps the faults and the load that a seed had before the harsher ones were added, and
  // needs
  // no seccomp and 0.4 cores a node less. It is off because it misses the bugs that those were
  // added for. Use it to repeat an older run, or where there is less than a core for each node
  // (journal/drawing-what-the-bugs-needed.md).
  @Option(names = "--mild", description = MILD)
  private boolean mild;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "FAULT",
      description = "Draw from these: ${COMPLETION-CANDIDATES}.")
  private @Nullable List<Fault> only;

  @Option(
      names = "--keep",
      paramLabel = "FOLDER",
      description = "A new folder for histories and logs. Otherwise they stay only on a violation.")
  private @Nullable Path keep;

  @Override
  public Integer call() throws IOException {
    int size = nodes == null ? 5 + Math.floorMod(seed, 3) : nodes;
    if (size < 5 || size > 9 || seconds < 1 || (keep != null && Files.exists(keep))) {
      System.err.println("Give 5 to 9 nodes, a second or more, and a folder that does not exist.");
      return 2;
    }
    Path folder =
        keep == null ? Files.createTempDirectory("troupe-faults-") : keep.toAbsolutePath();
    List<Fault> faults = only != null ? only : mild ? Fault.mild() : List.of(Fault.values());
    int cores = Runtime.getRuntime().availableProcessors();
    Load load =
        slowdown > 0 ? new Load(slowdown, basic, mild) : Load.bearable(size, basic, mild, cores);
    var run = new LocalRun(folder, seed, size, Duration.ofSeconds(seconds), faults, load);
    IO.println(
        "Seed %d: %d nodes, %d s of faults, %s, in %s"
            .formatted(seed, size, seconds, load, folder));
    History history = run.run();
    printFaults(history);
    Judgement judgement = Judgement.of(history, Duration.ZERO);
    IO.println(judgement);
    int status = judgement.exitStatus();
    if (status == 0 && keep == null) {
      delete(folder);
    }
    IO.println(
        switch (status) {
          case 0 -> "Seed %d passed.".formatted(seed);
          case Judgement.NOT_JUDGED ->
              "Seed %d was NOT JUDGED, since nodes lacked cores. Give it more, or a --slowdown; see %s"
                  .formatted(seed, folder);
          default -> "Seed %d FAILED; see %s".formatted(seed, folder);
        });
    return status;
  }

  private static void printFaults(History history) {
    for (var entry : history.all(Fact.class)) {
      double time = entry.time() / 1e6;
      if (entry.fact() instanceof Fact.Struck(var fault, var detail)) {
        IO.println("%9.3f %s %s".formatted(time, fault, detail));
      } else if (entry.fact() instanceof Fact.Recovery(var whole, var began, var _) && whole) {
        IO.println("%9.3f whole after %.1f s".formatted(time, time - began / 1e6));
      }
    }
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
