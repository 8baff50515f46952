package dev.troupe.names.lock;

import dev.troupe.names.wire.NamesMessage.Renew;
import dev.troupe.names.wire.NamesMessage.Renewed;
import dev.troupe.process.NodeId;
import java.util.ArrayDeque;

/** A lease as the holder sees it: until when one replica will surely keep this node's grants. */
final class Lease {
  final NodeId replica;
  final long number;

  /** Renewals under a view that this node has yet to see. A lease that stays unconfirmed closes. */
  private final ArrayDeque<Renewed> early = new ArrayDeque<>(1);

  private long until;

  /** When the last renewal left that has been confirmed, or else when it was opened. */
  private long confirmedAt;

  private long briefFrom;
  private boolean closed;

  Lease(NodeId replica, long number, long now) {
    this.replica = replica;
    this.number = number;
    confirmedAt = now;
    briefFrom = now + LeaseTerms.TO_BE_TRUSTED;
  }

  long until() {
    return until;
  }

  /** Whether claims may be made under it. */
  boolean isOpen() {
    return until > 0 && !closed;
  }

  /** For how long nothing that was sent has been confirmed. */
  long silence(long now) {
    return now - confirmedAt;
  }

  Renew nextRenewal(long now) {
    if (silence(now) >= LeaseTerms.LATE) {
      briefFrom = now + LeaseTerms.TO_BE_TRUSTED;
    }
    return new Renew(number, now, now >= briefFrom);
  }

  void onRenewed(Renewed renewed, long view) {
    early.add(renewed);
    onView(view);
  }

  /** In a view that this node has not seen, the replica's grants may no longer make a majority. */
  void onView(long view) {
    while (!early.isEmpty() && early.getFirst().view() <= view) {
      Renewed renewed = early.remove();
      long term = renewed.isBrief() ? LeaseTerms.BRIEF_AT_HOLDER : LeaseTerms.AT_HOLDER;
      confirmedAt = renewed.sentAt();
      until = Math.max(until, confirmedAt + term);
    }
  }

  /** It will not be extended again. Its grants count until it runs out. */
  void close() {
    closed = true;
  }
}
