package dev.troupe.tidewire.lease;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;

/** This node's right to go by its copies of the memberships of one shard's users. Thread-safe. */
public final class Lease {
  /** As long as it takes to notice a silent node, for which a leave waits anyway. */
  static final long TERM = Duration.ofSeconds(3).toNanos();

  private static final AtomicIntegerFieldUpdater<Lease> VERSION =
      AtomicIntegerFieldUpdater.newUpdater(Lease.class, "version");

  private volatile long until;
  private volatile long since;
  private volatile int version;

  Lease(long now) {
    until = now;
    since = now;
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

  void outdate() {
    VERSION.incrementAndGet(this);
  }

  long until() {
    return until;
  }

  void holdUntil(long end) {
    until = end;
  }

  void beginAnew(long now) {
    since = now;
    outdate();
  }
}
