package dev.troupe.names.lock;

import dev.troupe.process.NodeId;

/** A lease as the replica sees it. */
final class Tenant {
  /**
   * What a replica's table says of a name. Once the tenant's lease is over, the grant of a kept
   * process marks an orphan.
   *
   * @param known whether the name was in the table before this grant
   */
  record Grant(Tenant tenant, boolean kept, boolean known) {}

  final NodeId node;
  final long number;
  private final Grant registered = new Grant(this, false, false);
  private final Grant fresh = new Grant(this, true, false);
  private final Grant known = new Grant(this, true, true);
  private long expiresAt;

  Tenant(NodeId node, long number, long expiresAt) {
    this.node = node;
    this.number = number;
    this.expiresAt = expiresAt;
  }

  boolean isLive(long now) {
    return now < expiresAt;
  }

  /** Returns false if it is too late: some of its names may have gone to others by now. */
  boolean renew(long now) {
    if (!isLive(now)) {
      return false;
    }
    expiresAt = now + Terms.AT_REPLICA;
    return true;
  }

  Grant grant(boolean kept, boolean wasKnown) {
    return kept ? (wasKnown ? known : fresh) : registered;
  }
}
