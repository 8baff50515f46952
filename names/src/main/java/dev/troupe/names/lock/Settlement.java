package dev.troupe.names.lock;

import java.util.ArrayDeque;

/** Finds the newest view such that no holder can still count on a renewal under an older one. */
final class Settlement {
  private record Waiting(long view, long until) {}

  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private long renewalsCountUntil;
  private volatile long settled;

  /** This start of the node, or an earlier one, may have made renewals that count until then. */
  void onRenewalsUntil(long until) {
    renewalsCountUntil = until;
  }

  void onView(long view, long now) {
    waiting.add(new Waiting(view, renewalsCountUntil));
    advance(now);
  }

  void advance(long now) {
    while (!waiting.isEmpty() && waiting.getFirst().until() <= now) {
      settled = waiting.remove().view();
    }
  }

  /** Thread-safe. */
  long settled() {
    return settled;
  }
}
