package dev.troupe.names.keeping;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.process.supervision.RestartBudget;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The failures of one kept process on this node. Most never need one. */
final class Restarts {
  private final KeepAliveOptions options;
  private RestartBudget budget;
  private long lastStart;
  private int inARow;

  /** How often it has been given up since it last ran well. */
  private int givenUp;

  private long lastRest;

  Restarts(KeepAliveOptions options) {
    this.options = options;
    budget = new RestartBudget(options.limit());
  }

  void onStart(long now) {
    lastStart = now;
  }

  /** A run has ended, and not by its own wish. */
  void onEnd(long now) {
    long ran = now - lastStart;
    inARow = ran >= Clock.nanos(options.backoff().max()) ? 1 : inARow + 1;
    if (ran >= Math.max(lastRest, Clock.nanos(options.limit().period()))) {
      givenUp = 0;
      lastRest = 0;
    }
  }

  /** Tells whether the limit allows a restart. */
  boolean spend(long now) {
    return budget.spend(now);
  }

  Duration pause(RandomGenerator random) {
    return options.backoff().delay(inARow, random);
  }

  /** Returns how long it must rest, in nanoseconds. After that it has its whole limit again. */
  long giveUp(RandomGenerator random) {
    budget = new RestartBudget(options.limit());
    inARow = 0;
    lastRest = Clock.nanos(options.rest().delay(++givenUp, random));
    return lastRest;
  }
}
