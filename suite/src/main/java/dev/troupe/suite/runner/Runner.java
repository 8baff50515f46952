package dev.troupe.suite.runner;

import dev.troupe.suite.Suite;
import dev.troupe.suite.runner.Schedule.Slot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Runs the tests of each module once it is built. Exits with 1 if a test fails, and with 2 if the
 * build fails or a name is wrong.
 */
final class Runner {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private Runner() {}

  /**
   * Takes the repository's root, its modules with commas between them, and any patterns. The
   * standard input is the build's output, and ends with it.
   */
  static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]).toAbsolutePath();
    var confinement = Confinement.ofThisMachine();
    int cores = confinement.cores().size();
    var selection =
        new Selection(
            List.of(arguments).subList(2, arguments.length),
            Boolean.parseBoolean(System.getenv(Suite.DEADLINES)),
            cores);
    var output =
        Executors.newVirtualThreadPerTaskExecutor().submit(() -> System.in.transferTo(System.err));
    var build = new Build(root, List.of(arguments[1].split(",")), () -> !output.isDone());

    Path folder = Files.createDirectories(root.resolve("target/tests"));
    System.out.printf("Running on %s. Output: %s%n", confinement, folder);
    Runtime.getRuntime().addShutdownHook(new Thread(Forks::killAll));
    Times times = Times.read(root.resolve("suite/times.tsv"));
    var forks = new Forks(confinement, Map.of(Suite.CORES, "" + cores), folder, PATIENCE);
    Report report = run(build, selection, new Schedule(times::of, confinement.cores()), forks);
    Times.write(root.resolve("target/times.tsv"), report.results());
    System.exit(report.isGreen() ? 0 : 1);
  }

  private static Report run(Build build, Selection selection, Schedule schedule, Forks forks)
      throws Exception {
    long began = System.nanoTime();
    var report = new Report(System.out);
    var ended = new ExecutorCompletionService<Result>(Executors.newVirtualThreadPerTaskExecutor());
    while (!build.hasEnded() || !schedule.isDone()) {
      for (Path module : build.takeBuilt()) {
        schedule.add(selection.jobsOf(Project.read(module)));
      }
      if (build.hasFailed()) {
        giveUp("the build failed");
      }
      if (build.hasEnded() && !selection.unmatched().isEmpty()) {
        giveUp("no module or test is called " + selection.unmatched());
      }
      for (Slot slot : schedule.start(secondsSince(began))) {
        var _ = ended.submit(() -> forks.run(slot.job(), slot.cores()));
      }
      var result = ended.poll(200, TimeUnit.MILLISECONDS);
      if (result != null) {
        schedule.finish(result.get().job());
        report.add(result.get());
      }
    }
    report.summarize(secondsSince(began));
    return report;
  }

  private static void giveUp(String reason) {
    System.err.println("troupe: " + reason);
    System.exit(2);
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
