package dev.troupe.suite.runner;

import dev.troupe.suite.runner.Outcome.Verdict;
import java.nio.file.Path;
import java.util.List;

/** How a job ended, and where its output is. */
record Result(Job job, double seconds, List<Outcome> outcomes, Path log) {
  List<Outcome> with(Verdict verdict) {
    return outcomes.stream().filter(outcome -> outcome.verdict() == verdict).toList();
  }
}
