package dev.troupe.verify.state.real;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bin/verify state}. */
@Command(name = "state", description = "Checks shared state on real nodes, at full size.")
public final class CheckState implements Callable<Integer> {
  private static final int RATE = 1_000;

  private enum Check {
    destroy(folder -> new Durability(folder, RATE).destroyTwoAndTwoMore()),
    restart(folder -> new Durability(folder, RATE).restartWithAnyDisk()),
    replace(folder -> new Durability(folder, RATE).joinAndLeave()),
    disks(folder -> new BadDisks(folder, RATE).fullThenCorrupt()),
    death(folder -> new Costs(folder).silentDeath()),
    large(folder -> new Costs(folder).largeSet()),
    burst(folder -> new Costs(folder).burst()),
    flood(folder -> new Costs(folder).flood()),
    steady(folder -> new Costs(folder).steady()),
    million(folder -> new Costs(folder).million()),
    heal(folder -> new Costs(folder).heal()),
    churn(folder -> new Costs(folder).churn()),
    restarts(folder -> new Restarts(folder, 200).levelOff());

    private final Function<Path, String> run;

    Check(Function<Path, String> run) {
      this.run = run;
    }
  }

  @Parameters(paramLabel = "CHECK", description = "Any of: ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Check> checks = List.of();

  @Override
  public Integer call() throws IOException {
    boolean held = true;
    for (Check one : checks.isEmpty() ? List.of(Check.values()) : checks) {
      Path folder = Files.createTempDirectory("troupe-" + one);
      try {
        IO.println(one + ": " + one.run.apply(folder));
        delete(folder);
      } catch (AssertionError | RuntimeException failure) {
        IO.println(one + " FAILED: " + failure + "\n  The nodes' logs are in " + folder);
        held = false;
      }
    }
    return held ? 0 : 1;
  }

  static void delete(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList().reversed()) {
        Files.delete(file);
      }
    }
  }
}
