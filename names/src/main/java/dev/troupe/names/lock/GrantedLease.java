package dev.troupe.names.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.List;

/** A lease as the replica sees it. */
final class GrantedLease {
  /** What a replica knows about whether a kept process should be running. */
  enum Standing {
    /** Nothing. So it is with every registered name. */
    NONE,
    /** Perhaps; the ledger decides. */
    DOUBTFUL,
    /** It was sure under an earlier group, or a holder has revived it on the ledger's word. */
    FADED,
    /** A holder has affirmed it under the present group, and no stop has been heard of since. */
    SURE
  }

  final NodeId node;
  final long number;
  private final List<Grant> grants = new ArrayList<>(2);
  private long expiresAt;
  private long renewedAt;
  private boolean isSilent;

  GrantedLease(NodeId node, long number, long expiresAt) {
    this.node = node;
    this.number = number;
    this.expiresAt = expiresAt;
    renewedAt = expiresAt - LeaseTerms.AT_REPLICA;
  }

  boolean isLive(long now) {
    return now < expiresAt;
  }

  /** True once in each silence. */
  boolean fallsSilent(long now) {
    boolean was = isSilent;
    isSilent = now - renewedAt >= LeaseTerms.PROBABLY_DEAD;
    return isSilent && !was && isLive(now);
  }

  int millisLeft(long now) {
    return (int) Math.ceilDiv(expiresAt - now, MILLISECONDS.toNanos(1));
  }

  /**
   * Returns false if it is too late: some of its names may have gone to others by now. It never
   * shortens the lease, since the holder may go by an earlier renewal.
   */
  boolean renew(long now, boolean isBrief) {
    if (!isLive(now)) {
      return false;
    }
    renewedAt = now;
    expiresAt =
        Math.max(expiresAt, now + (isBrief ? LeaseTerms.BRIEF_AT_REPLICA : LeaseTerms.AT_REPLICA));
    isSilent = false;
    return true;
  }

  /** The one unsigned grant of this lease with these standings. */
  Grant grant(Standing before, Standing standing) {
    for (Grant grant : grants) {
      if (grant.before() == before && grant.standing() == standing) {
        return grant;
      }
    }
    grants.add(new Grant(this, before, standing, null, false));
    return grants.getLast();
  }
}
