package dev.troupe.tidewire.lease;

import java.time.Duration;
import java.util.Arrays;

/** This node's right to go by its copies of the memberships of one shard's users. Thread-safe. */
public final class Lease {
  /** As long as it takes to notice a silent node, for which a leave waits anyway. */
  static final long TERM = Duration.ofSeconds(3).toNanos();

  /** A node that has had no lease for so long keeps none of the shard's connections. */
  public static final Duration LOST_AFTER = Duration.ofSeconds(30);

  static final long LOST = LOST_AFTER.toNanos();

  /** A revision outdates only the copies of its user's part of the shard. */
  private static final int PARTS = 64;

  /** For each part, the last version that has outdated it. It is written before that version. */
  private final int[] outdatedBy = new int[PARTS];

  private volatile long until;
  private volatile long since;
  private volatile int version;

  /** When it was last held again after it had been lost. It is written before {@link #until}. */
  private volatile long regainedAt;

  Lease(long now) {
    until = now;
    since = now;
    regainedAt = now;
  }

  /** Ask this first, and then what it covers. */
  public boolean isHeldAt(long now) {
    return until - now > 0;
  }

  /**
   * Whether this node has heard of each revision that a copy may lack which was read from then on.
   */
  public boolean covers(long checkedAt) {
    return checkedAt - since >= 0;
  }

  /** While this stays the same, a copy that was good stays good whenever the lease is held. */
  public int version() {
    return version;
  }

  /** The part of its shard that a user is in. */
  public static byte partOf(String user) {
    return (byte) (user.hashCode() & (PARTS - 1));
  }

  /** Whether the versions after {@code earlier} have left a part alone, up to the last one read. */
  public boolean hasSpared(byte part, int earlier) {
    return outdatedBy[part] - earlier <= 0;
  }

  synchronized void outdate(String user) {
    int next = version + 1;
    outdatedBy[partOf(user)] = next;
    version = next;
  }

  long until() {
    return until;
  }

  /** Whether it has been out for {@link #LOST_AFTER} on end since that time. */
  boolean hasBeenLostSince(long time, long now) {
    return (now - until > LOST && now - time > LOST) || regainedAt - time > LOST;
  }

  void onRegained(long now) {
    regainedAt = now;
  }

  void holdUntil(long end) {
    until = end;
  }

  synchronized void beginAnew(long now) {
    since = now;
    int next = version + 1;
    Arrays.fill(outdatedBy, next);
    version = next;
  }
}
