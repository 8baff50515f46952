package dev.troupe.benchmarks;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Script;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** What it costs to make processes and to keep them. */
final class ProcessCosts {
  private static final int PARENTS = 100;

  /** One object for each process, with a field, as a real behaviour would have. */
  private record Idle(LongAdder started) implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      started.increment();
    }

    @Override
    public void onMessage(Context<String> self, String message) {}
  }

  private ProcessCosts() {}

  /**
   * Live heap over 10 million processes: the process, its behaviour, and its place in the table.
   */
  static Map<String, Number> idleBytes(String key) {
    int processes = 10_000_000;
    long before = liveHeap();
    try (Engine engine = start()) {
      spawn(engine, processes);
      return Map.of(key, (liveHeap() - before) / (double) processes);
    }
  }

  /** Like the Pekko peer: 100 parents spawn a million that stay alive, after a quarter as many. */
  static Map<String, Number> spawnRate(String key) {
    int processes = 1_000_000;
    try (Engine engine = start()) {
      spawn(engine, processes / 4);
      liveHeap();
      long start = System.nanoTime();
      spawn(engine, processes);
      return Map.of(key, processes * 1_000_000_000L / (System.nanoTime() - start));
    }
  }

  /** The whole JVM's share of one core, with a million processes that have nothing to do. */
  static Map<String, Number> idleCpu(String key) throws InterruptedException {
    try (Engine engine = start()) {
      spawn(engine, 1_000_000);
      Thread.sleep(Duration.ofSeconds(3));
      Duration before = cpuTime();
      Duration period = Duration.ofSeconds(10);
      Thread.sleep(period);
      return Map.of(key, 100.0 * cpuTime().minus(before).toNanos() / period.toNanos());
    }
  }

  static long liveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static Engine start() {
    return Engine.start(EngineSettings.named("micro"));
  }

  private static void spawn(Engine engine, int processes) {
    var started = new LongAdder();
    for (int parent = 0; parent < PARENTS; parent++) {
      engine.spawn(
          Script.of(
              self -> {
                for (int child = 0; child < processes / PARENTS; child++) {
                  self.spawn(new Idle(started));
                }
              }));
    }
    if (!engine.awaitQuiet(Duration.ofMinutes(2)) || started.sum() != processes) {
      throw new IllegalStateException(started + " of " + processes + " processes started");
    }
  }

  private static Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
