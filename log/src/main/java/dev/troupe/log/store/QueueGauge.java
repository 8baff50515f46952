package dev.troupe.log.store;

/** Shows the {@link QueueLoad} of one thread's queue to all others. */
final class QueueGauge {
  private volatile int depth;
  private volatile long oldestSince;

  /** {@code since} is when its oldest job came, if it has any. */
  void set(int jobs, long since) {
    if (jobs > 0) {
      oldestSince = since;
    }
    depth = jobs;
  }

  QueueLoad load(long now) {
    return QueueLoad.of(depth, oldestSince, now);
  }
}
