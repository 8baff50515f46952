package dev.troupe.log.time;

import java.time.Duration;

/**
 * The times of the logs that must fit each other, and those of the streams. {@code TimingTest}
 * checks how.
 */
public final class LogTiming {
  /** The longest that a commit waits for others to share its messages and syncs. */
  public static final Duration GROUP_COMMIT = Duration.ofMillis(5);

  /** A round is late after so long, and twice the time that rounds usually take. */
  public static final Duration SOONEST_HEDGE = Duration.ofMillis(10);

  /**
   * A seat whose oldest request has waited so long, and three times as long as makes a round late,
   * is far behind. Rounds ask a spare in its place, whatever the budget says.
   */
  public static final Duration FAR_BEHIND = Duration.ofMillis(100);

  /**
   * A seat that answers nothing for so long has stalled, and is replaced whatever the budget says.
   * It has more time while rounds are slow.
   */
  public static final Duration SOONEST_STALL = Duration.ofMillis(500);

  /** It has this long at the most. So long a commit waits for a paused seat to be spread widely. */
  public static final Duration LATEST_STALL = Duration.ofSeconds(3);

  /** While the quorum itself is behind, a third seat that is no further behind keeps its pace. */
  public static final Duration IN_PACE = Duration.ofSeconds(1);

  /** The longest pause before a round that was refused tries again. */
  public static final Duration SLOWEST_RETRY = Duration.ofMillis(250);

  /** So long a commit or an opening may take, if too few seats work on it. */
  public static final Duration COMMIT = Duration.ofSeconds(5);

  /** So often a holder tells a seat of the commits that it has missed. */
  public static final Duration TELL_OF_MISSED = Duration.ofMillis(250);

  /** A read passes over a seat that has not answered after so long. */
  public static final Duration READ_HEDGE = Duration.ofMillis(250);

  /** A repair, for which nobody waits, passes over a seat that has answered nothing for so long. */
  public static final Duration REPAIR_HEDGE = Duration.ofSeconds(2);

  /** Merges and repairs give way while a node's workers or its network wait so long for a core. */
  public static final Duration FULL_CORES = Duration.ofMillis(20);

  /** So long at most they do not, after a death. A longer copy has missed its deadline anyway. */
  public static final Duration HURRY = Duration.ofSeconds(45);

  /** So long a read may take. */
  public static final Duration READ = Duration.ofSeconds(5);

  /** A question is given up once its seat has answered nothing for so long. */
  public static final Duration QUESTION = Duration.ofSeconds(5);

  private LogTiming() {}
}
