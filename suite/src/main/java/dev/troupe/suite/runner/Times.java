package dev.troupe.suite.runner;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** How long each job took in an earlier run. This only orders the queue, and may be stale. */
record Times(Map<String, Double> seconds) {
  /** Long enough that a new class does not start last. */
  private static final double UNKNOWN = 30;

  static Times read(Path file) throws IOException {
    return new Times(
        Files.readAllLines(file).stream()
            .map(line -> line.split("\t"))
            .collect(toMap(columns -> columns[0], columns -> Double.valueOf(columns[1]))));
  }

  static void write(Path file, List<Result> results) throws IOException {
    Files.write(
        file,
        results.stream()
            .map(it -> it.job().name() + "\t" + (long) Math.ceil(it.seconds()))
            .sorted()
            .toList());
  }

  double of(Job job) {
    return seconds.getOrDefault(job.name(), UNKNOWN);
  }
}
