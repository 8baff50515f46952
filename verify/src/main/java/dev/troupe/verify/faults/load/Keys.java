package dev.troupe.verify.faults.load;

import dev.troupe.verify.faults.history.RunClock;

/** Every few seconds all nodes turn to a new key of each type, so that reads stay small. */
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

  static String register(long period) {
    return "register/" + period;
  }

  static String flag(long period) {
    return "flag/" + period;
  }

  static String map(long period) {
    return "map/" + period;
  }
}
