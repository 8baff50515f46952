package dev.troupe.verify.faults.command;

import dev.troupe.verify.faults.check.Judgement;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.RunClock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/verify faults judge}. Deaths and pauses show in the histories by themselves. */
@Command(name = "judge", description = "Checks the histories of a run that is over.")
final class Judge implements Callable<Integer> {
  private static final String OPERATOR = "operator";

  @Parameters(paramLabel = "FOLDER", description = "Holds the histories, at any depth.")
  private Path folder = Path.of("");

  @Option(names = "--clock-error-ms", description = "How far the machines' clocks differed.")
  private int clockError;

  @Option(
      names = "--troubled",
      paramLabel = "FROM=TO",
      description = "Seconds of the run between which a disk or the network was impaired.")
  private Map<Long, Long> troubled = new HashMap<>();

  @Option(
      names = "--disk-lost",
      paramLabel = "NODE=SECOND",
      description = "When a node came back with an old or empty disk.")
  private Map<String, Long> disksLost = new HashMap<>();

  @Option(
      names = "--gone",
      paramLabel = "NODE=SECOND",
      description = "By when a destroyed node had been removed from the cluster.")
  private Map<String, Long> gone = new HashMap<>();

  @Override
  public Integer call() {
    History history = History.read(folder);
    troubled.forEach(
        (from, to) -> {
          var fact = new Fact.Hindered("*", "*", false, from * RunClock.SECOND, 0, 0);
          history.add(OPERATOR, to * RunClock.SECOND, fact);
        });
    disksLost.forEach(
        (node, second) -> history.add(OPERATOR, second * RunClock.SECOND, new Fact.DiskLost(node)));
    gone.forEach(
        (node, second) -> history.add(OPERATOR, second * RunClock.SECOND, new Fact.Retired(node)));
    Judgement judgement = Judgement.of(history, Duration.ofMillis(clockError));
    IO.println(judgement);
    return judgement.exitStatus();
  }
}
