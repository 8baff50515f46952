package dev.troupe.names.keeping;

/**
 * Whether the work of a process in a {@link Shutdown} is shrinking. Only a new low counts, so the
 * time that it earns is bounded by the work that it had.
 */
final class ShutdownProgress {
  private long leastWork = Long.MAX_VALUE;
  private long leastOwed = Long.MAX_VALUE;
  private long leastOfFirstBacklog = Long.MAX_VALUE;
  private long lastStep;

  ShutdownProgress(long now) {
    lastStep = now;
  }

  /** Notes all the work that the process has. */
  void onWork(long work, long now) {
    if (work < leastWork) {
      leastWork = work;
      lastStep = now;
    }
  }

  /** Notes the part that it must finish. That shrinks even under a stream of messages by pid. */
  void onOwed(long owed, long now) {
    if (owed < leastOwed) {
      lastStep = leastOwed == Long.MAX_VALUE ? lastStep : now;
      leastOwed = owed;
    }
  }

  /** Notes how much is left of the mail that it had at the beginning, whatever has come since. */
  void onFirstBacklog(long left, long now) {
    if (left < leastOfFirstBacklog) {
      lastStep = leastOfFirstBacklog == Long.MAX_VALUE ? lastStep : now;
      leastOfFirstBacklog = left;
    }
  }

  /** Nanoseconds since the last new low. */
  long stalledFor(long now) {
    return now - lastStep;
  }
}
