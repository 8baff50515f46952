package dev.troupe.process.schedule;

/**
 * The part of one worker's time that {@link DeferredTasks} are sure of, however much live work
 * waits. It is counted in time, since a share of the tasks promises nothing when live ones are
 * long.
 */
final class Share {
  /** Overdue signals leave live work an eighth of the time. Otherwise it has half. */
  private static final int OVERDUE_TO_LIVE = 7;

  /** The most that can be saved up, and so how long deferred tasks run at a stretch. */
  private static final long MOST_SAVED_NANOS = 2_000_000;

  private long dueAt = System.nanoTime();

  boolean isDue(long now) {
    return now - dueAt >= 0;
  }

  /**
   * A deferred task has run. If it ran although it was not due, for want of live work, then that is
   * not held against the next.
   */
  void charge(long start, long end, boolean overdue) {
    long spent = end - start;
    long saved = Math.clamp(start - dueAt, 0, MOST_SAVED_NANOS);
    dueAt = end - saved + (overdue ? spent / OVERDUE_TO_LIVE : spent);
  }
}
