package dev.troupe.names.lock;

import java.time.Duration;

/** How long leases last, in nanoseconds. Every node of a cluster must use the same terms. */
public final class LeaseTerms {
  /** From a renewal's arrival until the replica frees the lease's names. */
  public static final long AT_REPLICA = Duration.ofMillis(3000).toNanos();

  /** From a renewal's departure until the holder stops counting on it. */
  public static final long AT_HOLDER = Duration.ofMillis(2500).toNanos();

  /**
   * The same two for a lease whose renewals have lately been prompt. A dead node's entities then
   * run again before its clients return, and a slow node keeps the slack of the longer terms.
   */
  public static final long BRIEF_AT_REPLICA = Duration.ofMillis(2350).toNanos();

  public static final long BRIEF_AT_HOLDER = Duration.ofMillis(2000).toNanos();

  /** A renewal is not prompt if nothing has been confirmed for so long when it leaves. */
  static final long LATE = Duration.ofMillis(750).toNanos();

  /** A lease is brief once it has been open, and none of its renewals late, for so long. */
  static final long TO_BE_TRUSTED = Duration.ofSeconds(20).toNanos();

  public static final long BETWEEN_RENEWALS = Duration.ofMillis(250).toNanos();

  /** After so long without a renewal, nobody waits for that replica's answers. */
  public static final long UNRESPONSIVE = Duration.ofMillis(1000).toNanos();

  /**
   * After so long without a renewal, a replica prepares for the end of the lease. Nodes that have
   * died at the same moment are unresponsive by then, and so are not made next owners.
   */
  public static final long PROBABLY_DEAD = Duration.ofMillis(1400).toNanos();

  private LeaseTerms() {}
}
