package dev.troupe.verify.faults.load;

import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Repeats a step of the load for as long as the JVM lives. */
final class Pulse {
  private Pulse() {}

  static void every(int millis, String name, Recorder recorder, Runnable step) {
    Thread.ofPlatform()
        .daemon()
        .name(name)
        .start(
            () -> {
              while (true) {
                try {
                  step.run();
                } catch (RuntimeException failure) {
                  recorder.record(new Fact.Surprise(name + ": " + failure));
                }
                LockSupport.parkNanos(Duration.ofMillis(millis).toNanos());
              }
            });
  }

  /** From 0 up to but not including the bound. */
  static int draw(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }
}
