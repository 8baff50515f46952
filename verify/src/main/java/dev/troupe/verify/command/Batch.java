package dev.troupe.verify.command;

import dev.troupe.cluster.simulation.Simulation;
import java.io.PrintWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;

/** Runs many seeds of one scenario on all cores, and reports on them. */
final class Batch {
  private final String name;
  private final int mostFailures;
  private final LongFunction<Simulation> trial;
  private final LongFunction<String> replayCommand;
  private final TreeMap<Long, Throwable> failures = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private long passed;
  private long digest;

  Batch(
      String name,
      int mostFailures,
      LongFunction<Simulation> trial,
      LongFunction<String> replayCommand) {
    this.name = name;
    this.mostFailures = mostFailures;
    this.trial = trial;
    this.replayCommand = replayCommand;
  }

  /** Whether every seed passed. It gives up after a few that did not. */
  boolean run(long firstSeed, int seeds, PrintWriter out) {
    long began = System.nanoTime();
    var taken = new AtomicInteger();
    int cores = Runtime.getRuntime().availableProcessors();
    try (var workers = Executors.newFixedThreadPool(cores)) {
      for (int i = 0; i < cores; i++) {
        workers.execute(
            () -> {
              for (int next; !hasFailedEnough() && (next = taken.getAndIncrement()) < seeds; ) {
                runSeed(firstSeed + next);
              }
            });
      }
    }
    out.printf(
        "%s: %d passed and %d failed, from seed %d, in %.1f s (digest %016x)%n",
        name, passed, failures.size(), firstSeed, (System.nanoTime() - began) / 1e9, digest);
    counts.forEach((what, count) -> out.printf("  %,12d %s%n", count, what));
    reportFailures(out);
    return failures.isEmpty();
  }

  private void runSeed(long seed) {
    try {
      addPassed(trial.apply(seed));
    } catch (Throwable failure) {
      addFailed(seed, failure);
    }
  }

  private synchronized void addPassed(Simulation simulation) {
    passed++;
    digest += simulation.digest();
    simulation.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
  }

  private synchronized void addFailed(long seed, Throwable failure) {
    failures.put(seed, failure);
  }

  private synchronized boolean hasFailedEnough() {
    return failures.size() >= mostFailures;
  }

  private void reportFailures(PrintWriter out) {
    if (!failures.isEmpty()) {
      failures.firstEntry().getValue().printStackTrace(out);
    }
    failures.forEach(
        (seed, failure) ->
            out.printf(
                "VIOLATION %s%n  replay: %s [--trace]%n",
                String.valueOf(failure.getMessage()).lines().findFirst().orElse(""),
                replayCommand.apply(seed)));
    out.flush();
  }
}
