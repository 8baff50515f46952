package dev.troupe.cluster.membership;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The times of membership that must fit each other, and those of the streams. {@code TimingTest}
 * checks how.
 */
public final class MembershipTiming {
  /** How often the times below are checked. */
  public static final Duration TICK = Duration.ofMillis(250);

  /** A report that has not changed is repeated after so long. */
  public static final Duration HEARTBEAT = Duration.ofMillis(900);

  /** A report is forgotten after so long. */
  public static final Duration REPORT_LASTS = Duration.ofSeconds(3);

  /** After this much silence, a member can lose its vote, and its name to another address. */
  public static final Duration ABSENT_AFTER = Duration.ofSeconds(5);

  /** A stream outlives its peer by up to 3 s. One that lasts longer shows that the peer runs. */
  public static final Duration DOUBT = Duration.ofSeconds(4);

  /** A proposer asks again for the promises that it lacks after so long. */
  public static final Duration REPEAT_PREPARE = Duration.ofMillis(700);

  /** It waits so long for the nodes that its quorum does not need. */
  public static final Duration WAIT_FOR_BYSTANDERS = Duration.ofSeconds(2);

  /** An attempt to start an epoch is given up after so long. */
  public static final Duration EPOCH_ATTEMPT = Duration.ofSeconds(6);

  /** A silent member's seats are replaced so long before it may be removed. */
  private static final Duration HEAD_START = Duration.ofSeconds(15);

  /** But not while it may be restarting, or while the others take over its names and clients. */
  private static final Duration EARLIEST_HEAD_START = Duration.ofSeconds(35);

  private MembershipTiming() {}

  /**
   * How long a silent member keeps its seats. Until their heirs have merged, the loss of a zone
   * stops some groups for good, so that begins early.
   */
  static Duration replaceAfter(Duration repairAfter) {
    Duration early = Collections.max(List.of(repairAfter.minus(HEAD_START), EARLIEST_HEAD_START));
    return Collections.min(List.of(early, repairAfter));
  }
}
