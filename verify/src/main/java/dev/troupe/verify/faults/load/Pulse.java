package dev.troupe.verify.faults.load;

import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Repeats steps of the load for as long as the JVM lives.
 *
 * @param slowdown stretches every interval, for a machine with few cores
 */
record Pulse(Recorder recorder, int slowdown) {
  /** From 0 up to but not including the bound. */
  static int draw(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  void every(int millis, String name, Runnable step) {
    Thread.ofPlatform().daemon().name(name).start(() -> repeat(millis, name, step));
  }

  private void repeat(long millis, String name, Runnable step) {
    while (true) {
      try {
        step.run();
      } catch (RuntimeException failure) {
        recorder.record(new Fact.Surprise(name + ": " + failure));
      }
      LockSupport.parkNanos(Duration.ofMillis(millis * slowdown).toNanos());
    }
  }
}
