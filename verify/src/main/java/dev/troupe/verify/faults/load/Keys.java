package dev.troupe.verify.faults.load;

import dev.troupe.verify.faults.history.RunClock;

/** Every few seconds all nodes turn to a new set and a new counter, so that reads stay small. */
final class Keys {
  private static final long PERIOD = 3 * RunClock.SECOND;

  private Keys() {}

  static long periodAt(long time) {
    return Math.max(0, time / PERIOD);
  }

  static String set(long period) {
    return "set/" + period;
  }

  static String counter(long period) {
    return "counter/" + period;
  }
}
