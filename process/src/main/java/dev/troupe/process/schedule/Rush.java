package dev.troupe.process.schedule;

/**
 * Tells the first seconds of a recovery by the rate of its tasks. Their backlog would not show it:
 * a crowd is let in only as fast as it is served. For the watchdog alone.
 */
final class Rush {
  private static final long PERIOD_NANOS = 100_000_000;

  /** Clients that come and go make a quarter of that on a large node. */
  private static final int TASKS_A_PERIOD = 2500;

  /** A lost node's rooms come a second before its clients. */
  private static final long LONGEST_LULL_NANOS = 1_000_000_000;

  private static final long FIRST_SECONDS_NANOS = 6_000_000_000L;

  private long periodBegan;
  private long tasksBefore;
  private long seenAt;
  private long began;

  Rush(long now) {
    periodBegan = now;
    seenAt = now - LONGEST_LULL_NANOS;
  }

  /** Returns whether one is on, and young. {@code tasks} counts all that were ever deferred. */
  boolean onLook(long now, long tasks, boolean hasBacklog) {
    if (hasBacklog || tasks - tasksBefore >= TASKS_A_PERIOD) {
      began = now - seenAt < LONGEST_LULL_NANOS ? began : now;
      seenAt = now;
    }
    if (now - periodBegan >= PERIOD_NANOS) {
      periodBegan = now;
      tasksBefore = tasks;
    }
    return now - seenAt < LONGEST_LULL_NANOS && now - began <= FIRST_SECONDS_NANOS;
  }
}
