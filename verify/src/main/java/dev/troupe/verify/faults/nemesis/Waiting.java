package dev.troupe.verify.faults.nemesis;

import java.time.Duration;

/** Waits that nothing is meant to interrupt. */
final class Waiting {
  private static final Duration LONGEST_FAULT = Duration.ofMinutes(10);

  private Waiting() {}

  static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException interruption) {
      throw new IllegalStateException(interruption);
    }
  }

  static void join(Thread thread) {
    try {
      if (!thread.join(LONGEST_FAULT)) {
        throw new IllegalStateException(thread.getName() + " did not end");
      }
    } catch (InterruptedException interruption) {
      throw new IllegalStateException(interruption);
    }
  }
}
