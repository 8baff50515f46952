package dev.troupe.process.supervision;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** The restarts of a sliding period, counted against a limit. For supervisors of your own. */
public final class RestartBudget {
  private final RestartLimit limit;
  private final ArrayDeque<Long> recent = new ArrayDeque<>(1);

  /** A budget of which nothing is spent. */
  public RestartBudget(RestartLimit limit) {
    this.limit = limit;
  }

  /** Counts a restart at {@code now}, in nanoseconds. Returns false if it is one too many. */
  public boolean spend(long now) {
    long period = TimeUnit.NANOSECONDS.convert(limit.period());
    while (!recent.isEmpty() && now - recent.getFirst() > period) {
      recent.removeFirst();
    }
    if (recent.size() == limit.restarts()) {
      return false;
    }
    recent.addLast(now);
    return true;
  }
}
