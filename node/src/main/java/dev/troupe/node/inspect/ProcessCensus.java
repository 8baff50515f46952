package dev.troupe.node.inspect;

import dev.troupe.process.Pid;
import dev.troupe.process.spi.InspectedEngine;
import dev.troupe.process.spi.ProcessInfo;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Walks over all processes: one operator at a time, and in steps too short to be felt. */
public final class ProcessCensus {
  private static final int PROCESSES_PER_STEP = 1024;
  private static final Duration BETWEEN_STEPS = Duration.ofMillis(1);

  final InspectedEngine engine;
  private final Semaphore turn = new Semaphore(1);

  /** For one node. */
  public ProcessCensus(InspectedEngine engine) {
    this.engine = engine;
  }

  /** Runs a task that takes walks. */
  <T> T alone(Supplier<T> task) {
    if (!turn.tryAcquire()) {
      throw Refusal.unavailable("Another 'top' or 'tree' is running on this node. Try again");
    }
    try {
      return task.get();
    } finally {
      turn.release();
    }
  }

  void walk(Consumer<ProcessInfo> visitor) {
    int[] seen = {0};
    engine.forEachProcess(
        process -> {
          visitor.accept(process);
          if (++seen[0] % PROCESSES_PER_STEP == 0) {
            LockSupport.parkNanos(BETWEEN_STEPS.toNanos());
          }
        });
  }

  ProcessInfo find(long number) {
    Pid<?> pid = engine.pid(number);
    ProcessInfo process = engine.describe(pid);
    if (process == null) {
      throw Refusal.unknown("There is no process " + pid + ". It may have ended");
    }
    return process;
  }

  ProcessSummary glance(ProcessInfo process) {
    return new ProcessSummary(
        process.pid().toString(),
        process.behavior().getName(),
        engine.labelsOf(process.pid()),
        process.backlog(),
        process.backlogBytes());
  }
}
