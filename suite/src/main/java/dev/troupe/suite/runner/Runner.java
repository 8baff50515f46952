package dev.troupe.suite.runner;

import dev.troupe.suite.Suite;
import dev.troupe.suite.runner.Schedule.Slot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;

/** Runs the tests of modules that are built. Exits with 1 on a failure, and 2 on a wrong name. */
final class Runner {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private Runner() {}

  /** Takes the repository's root, its modules with commas between them, and any patterns. */
  static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]).toAbsolutePath();
    var confinement = Confinement.ofThisMachine();
    int cores = confinement.cores().size();
    var selection =
        new Selection(
            List.of(arguments).subList(2, arguments.length),
            Boolean.parseBoolean(System.getenv(Suite.DEADLINES)),
            cores);
    var jobs = new ArrayList<Job>();
    for (String module : arguments[1].split(",")) {
      jobs.addAll(selection.jobsOf(Project.read(root.resolve(module))));
    }
    if (!selection.unmatched().isEmpty()) {
      System.err.println("troupe: no module or test is called " + selection.unmatched());
      System.exit(2);
    }

    Path folder = Files.createDirectories(root.resolve("target/tests"));
    System.out.printf("Running %d JVMs on %s. Output: %s%n", jobs.size(), confinement, folder);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> ProcessHandle.current().children().forEach(Forks::kill)));
    Times times = Times.read(root.resolve("suite/times.tsv"));
    var forks = new Forks(confinement, Map.of(Suite.CORES, "" + cores), folder, PATIENCE);
    Report report = run(new Schedule(jobs, times::of, confinement.cores()), jobs.size(), forks);
    Times.write(root.resolve("target/times.tsv"), report.results());
    System.exit(report.isGreen() ? 0 : 1);
  }

  private static Report run(Schedule schedule, int jobs, Forks forks)
      throws InterruptedException, ExecutionException {
    long began = System.nanoTime();
    var report = new Report(System.out, jobs);
    var ended = new ExecutorCompletionService<Result>(Executors.newVirtualThreadPerTaskExecutor());
    for (int left = jobs; left > 0; left--) {
      for (Slot slot : schedule.start(secondsSince(began))) {
        var _ = ended.submit(() -> forks.run(slot.job(), slot.cores()));
      }
      Result result = ended.take().get();
      schedule.finish(result.job());
      report.add(result);
    }
    report.summarize(secondsSince(began));
    return report;
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
