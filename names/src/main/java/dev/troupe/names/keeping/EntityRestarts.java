package dev.troupe.names.keeping;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.process.supervision.RestartBudget;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The failures of one kept process on this node. Most never need one. */
final class EntityRestarts {
  private final KeepAliveOptions options;
  private RestartBudget budget;
  private long lastStart;

  /** Its failures since it last ran for the longest backoff. */
  private int inARow;

  /** Its failures since it last ran for the period of the limit for all. */
  private int recent;

  /** How often it has been given up since it last ran well. */
  private int givenUp;

  private long lastRest;
  private long givenUpAt = Long.MIN_VALUE;

  EntityRestarts(KeepAliveOptions options) {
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
    recent = ran >= Clock.nanos(options.limitForAll().period()) ? 1 : recent + 1;
    if (ran >= Math.max(lastRest, Clock.nanos(options.limit().period()))) {
      givenUp = 0;
      lastRest = 0;
    }
  }

  /** Tells whether the limit allows a restart. */
  boolean spend(long now) {
    return budget.spend(now);
  }

  /** The same for the limit of its whole kind, on which the victims of a lost node count as one. */
  boolean spendShared(RestartBudget shared, long now, boolean loss) {
    return loss ? shared.spendOnLoss(now, recent) : shared.spend(now);
  }

  boolean wasGivenUpSince(long time) {
    return givenUpAt >= time;
  }

  boolean isRepeating() {
    return recent > 1;
  }

  Duration pause(RandomGenerator random) {
    return options.backoff().delay(inARow, random);
  }

  /** Returns how long it must rest, in nanoseconds. After that it has its whole limit again. */
  long giveUp(long now, RandomGenerator random) {
    givenUpAt = now;
    budget = new RestartBudget(options.limit());
    inARow = 0;
    lastRest = Clock.nanos(options.rest().delay(++givenUp, random));
    return lastRest;
  }
}
