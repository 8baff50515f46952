package dev.troupe.process.supervision;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The restarts of a sliding period, counted against a limit. For supervisors of your own.
 *
 * <p>A limit is there to stop loops. When a node is lost, any number of children may die once each,
 * and none of them is looping. So such deaths, called <i>losses</i>, share one restart, much as a
 * group of siblings does. A child that goes on dying pays in full, whatever it dies of.
 */
public final class RestartBudget {
  /** Two, because the nodes of a zone are not all missed in the same instant. */
  private static final int SHARED_IN_A_ROW = 2;

  private final RestartLimit limit;
  private final ArrayDeque<Long> recent = new ArrayDeque<>(1);

  /** When the restart was spent that children's first losses share, and that for their second. */
  private @Nullable Long @Nullable [] sharedSince;

  /** All the time that has been left out. The times that are kept here are less this. */
  private long leftOut;

  /** A budget of which nothing is spent. */
  public RestartBudget(RestartLimit limit) {
    this.limit = limit;
  }

  /**
   * Whether a child died of trouble with another node, and not of a fault of its own: it lost its
   * connection or its name, or a death on another node reached it through one or more links, or it
   * lived on another node, and that has closed.
   *
   * @param child the process that died, if there was one
   */
  public static boolean isLoss(@Nullable Pid<?> child, Reason reason) {
    return reason == Reason.NO_CONNECTION
        || reason == Reason.NAME_LOST
        || reason.equals(Reason.SENDS_DROPPED)
        || (child != null && AnyPid.isVictimOfAnotherNode(child));
  }

  /** Counts a restart at {@code now}, in nanoseconds. Returns false if it is one too many. */
  public boolean spend(long now) {
    while (!recent.isEmpty() && hasExpired(recent.getFirst(), now)) {
      recent.removeFirst();
    }
    if (recent.size() == limit.restarts()) {
      return false;
    }
    recent.addLast(now - leftOut);
    return true;
  }

  /**
   * Like {@link #spend}, after a {@linkplain #isLoss loss}. Within a period, the first failures of
   * all children together count as one restart, and their second failures as another.
   *
   * @param inARow how often this child has failed since it last ran for a whole period, from 1
   */
  public boolean spendOnLoss(long now, int inARow) {
    if (inARow > SHARED_IN_A_ROW) {
      return spend(now);
    }
    if (sharedSince == null) {
      sharedSince = new Long[SHARED_IN_A_ROW];
    }
    @Nullable Long[] shared = sharedSince;
    if (shared[inARow - 1] instanceof Long since && !hasExpired(since, now)) {
      return true;
    }
    boolean allowed = spend(now);
    shared[inARow - 1] = allowed ? now - leftOut : null;
    return allowed;
  }

  /**
   * A start has failed after so many nanoseconds, in which no restart has come nearer to expiring.
   * Otherwise a child whose starts hang for long enough would be retried for ever.
   */
  public void leaveOut(long nanos) {
    leftOut += nanos;
  }

  private boolean hasExpired(long spentAt, long now) {
    return now - leftOut - spentAt > TimeUnit.NANOSECONDS.convert(limit.period());
  }
}
