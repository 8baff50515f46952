package dev.troupe.names.keeping;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.process.supervision.RestartBudget;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The failures of one kept process on this node. Most never need one. */
final class Restarts {
  private final KeepAliveOptions options;
  private final RestartBudget budget;
  private int inARow;
  private long lastStart;

  Restarts(KeepAliveOptions options) {
    this.options = options;
    budget = new RestartBudget(options.limit());
  }

  /** Counts a failure, and tells whether the limit allows a restart. */
  boolean spend(long now) {
    inARow = now - lastStart >= NANOSECONDS.convert(options.backoff().max()) ? 1 : inARow + 1;
    return budget.spend(now);
  }

  Duration pause(long now, RandomGenerator random) {
    Duration pause = options.backoff().delay(inARow, random);
    lastStart = now + pause.toNanos();
    return pause;
  }
}
