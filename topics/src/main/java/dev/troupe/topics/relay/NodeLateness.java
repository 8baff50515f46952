package dev.troupe.topics.relay;

import dev.troupe.process.schedule.Backlog;
import dev.troupe.topics.Lateness;
import dev.troupe.topics.Subscription;
import dev.troupe.topics.time.TopicTiming;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides from each look at a node's queues whether it has lapsed. Thread-safe. */
public final class NodeLateness implements Lateness {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLateness.class);

  private final List<Runnable> watchers = new CopyOnWriteArrayList<>();
  private volatile long backlog;
  private volatile boolean hasLapsed;
  private long lapsedAt;
  private long behindAt;

  @Override
  public Duration backlog() {
    return Duration.ofNanos(backlog);
  }

  @Override
  public boolean hasLapsed() {
    return hasLapsed;
  }

  @Override
  public Subscription watch(Runnable action) {
    Runnable own = action::run;
    watchers.add(own);
    return () -> watchers.remove(own);
  }

  /**
   * For one thread.
   *
   * @param unread for how many nanoseconds all other nodes' frames may have been waiting
   */
  void onLook(Backlog.Oldest oldest, long unread, long now) {
    boolean hadLapsed = hasLapsed;
    boolean isLate =
        Math.max(oldest.age(), unread) >= TopicTiming.LAPSE_AFTER
            || oldest.waited() >= patience(oldest.share());
    backlog = oldest.waited();
    behindAt = isLate || isBehind() ? now : behindAt;
    hasLapsed = isLate || (hadLapsed && now - behindAt < TopicTiming.SHORT_BACKLOG);
    watchers.forEach(NodeLateness::run);
    if (hasLapsed && !hadLapsed) {
      lapsedAt = now;
      LOG.warn(
          "This node is {} ms behind with its subscribers, so none counts as live. Its work has waited {} ms for a worker",
          Duration.ofNanos(Math.max(oldest.age(), unread)).toMillis(),
          backlog().toMillis());
    } else if (hadLapsed && !hasLapsed) {
      LOG.info("This node has caught up after {} ms", Duration.ofNanos(now - lapsedAt).toMillis());
    }
  }

  /** Whether its queues take the time that any further patience would need. */
  boolean isBehind() {
    return backlog >= TopicTiming.SHORT_BACKLOG;
  }

  /**
   * A node that gets little of its cores needs longer to tell, and its collector pauses for longer.
   * With an ample share, it tells its clients in the second that a lapse leaves.
   */
  private static long patience(double share) {
    long left = (long) (TopicTiming.LAPSE_AFTER * share / Backlog.AMPLE_SHARE);
    return Math.max(TopicTiming.SUSPEND_AFTER, left);
  }

  private static void run(Runnable watcher) {
    try {
      watcher.run();
    } catch (RuntimeException failure) {
      LOG.error("A watcher of this node's lateness has failed", failure);
    }
  }
}
