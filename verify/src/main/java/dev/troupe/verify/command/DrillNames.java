package dev.troupe.verify.command;

import dev.troupe.verify.names.drills.DeathDrill;
import dev.troupe.verify.names.drills.RaceDrill;
import dev.troupe.verify.names.drills.RelayDrill;
import dev.troupe.verify.names.drills.RestartDrill;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/verify names}. */
@Command(
    name = "names",
    description = "Checks names and kept processes on real nodes, at full size.",
    showDefaultValues = true)
final class DrillNames implements Callable<Integer> {
  enum Drill {
    death,
    deaths,
    relays,
    race,
    restart
  }

  @Parameters(description = "Any of: ${COMPLETION-CANDIDATES}.", arity = "0..*")
  private List<Drill> drills = List.of(Drill.values());

  @Option(names = "--named", description = "Kept processes on a node that dies or drains.")
  private int named = 83_000;

  @Option(names = "--cut-seconds", description = "How long the partition of the race lasts.")
  private int cutSeconds = 30;

  @Override
  public Integer call() throws IOException {
    boolean passed = true;
    for (Drill drill : drills) {
      Path folder = Files.createTempDirectory("troupe-names-");
      try {
        IO.println(drill + ": " + run(drill, folder));
        delete(folder);
      } catch (AssertionError | RuntimeException failure) {
        IO.println(drill + " FAILED: " + failure + "; the logs are in " + folder);
        passed = false;
      }
    }
    return passed ? 0 : 1;
  }

  private String run(Drill drill, Path folder) {
    return switch (drill) {
      case death -> DeathDrill.run(folder, named, false);
      case deaths -> DeathDrill.run(folder, named, true);
      case relays -> RelayDrill.run(folder, named);
      case race -> RaceDrill.run(folder, 100, Duration.ofSeconds(cutSeconds));
      case restart -> RestartDrill.run(folder, named);
    };
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
