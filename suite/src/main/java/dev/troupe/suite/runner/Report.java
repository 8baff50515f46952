package dev.troupe.suite.runner;

import dev.troupe.suite.Cores;
import dev.troupe.suite.runner.Outcome.Verdict;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Prints each job as it ends, and then what a reader needs of the whole run. */
final class Report {
  private static final int SLOWEST = 10;

  private final PrintStream out;
  private final List<Result> results = new ArrayList<>();

  Report(PrintStream out) {
    this.out = out;
  }

  void add(Result result) {
    results.add(result);
    String verdict = result.with(Verdict.FAILED).isEmpty() ? "ok" : "FAILED";
    out.printf("[%d] %-6s %s%n", results.size(), verdict, timed(result));
  }

  List<Result> results() {
    return results;
  }

  /** Whether some test ran, and none failed. */
  boolean isGreen() {
    return count(Verdict.FAILED) == 0 && count(Verdict.PASSED) + count(Verdict.SKIPPED) > 0;
  }

  void summarize(double seconds) {
    out.printf("%nThe slowest:%n");
    results.sort(Comparator.comparingDouble(Result::seconds).reversed());
    results.stream().limit(SLOWEST).forEach(result -> out.println(timed(result)));
    out.println();
    results.sort(Comparator.comparing(result -> result.job().name()));
    for (Result result : results) {
      for (Outcome skipped : result.with(Verdict.SKIPPED)) {
        out.printf("Skipped %s: %s%n", skipped.test(), skipped.reason());
      }
    }
    for (Result result : results) {
      for (Outcome failed : result.with(Verdict.FAILED)) {
        out.printf("FAILED %s: %s%n  see %s%n", failed.test(), failed.reason(), result.log());
      }
    }
    double held = results.stream().mapToDouble(it -> it.seconds() * it.job().cores()).sum();
    out.printf("%nThe tests took %.0f s, and held %.1f core-minutes.%n", seconds, held / 60);
    out.printf(
        "%d passed, %d failed, %d skipped%n",
        count(Verdict.PASSED), count(Verdict.FAILED), count(Verdict.SKIPPED));
  }

  private int count(Verdict verdict) {
    return results.stream().mapToInt(result -> result.with(verdict).size()).sum();
  }

  private static String timed(Result result) {
    Job job = result.job();
    String cores = job.cores() == Cores.SPARE ? "spare" : "" + job.cores();
    return "%6.1f s on %-5s %s".formatted(result.seconds(), cores, job.name());
  }
}
