package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Entry.Uncounted;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Impact;
import dev.troupe.tidewire.workload.Workload;

/**
 * A watcher counts a new session within 3 s. A crowd of sign-ins is no excuse, and a death is one
 * only until it has been noticed.
 */
record PresenceAudit(
    Workload workload, long skewMicros, boolean isAboveCapacity, Findings findings) {
  private static final double COUNTS_WITHIN = 3;

  /** Shared state can miss its deadline there (O4), but must not put presence off. */
  private static final double ON_FULL_CORES = 8;

  private static final double TO_NOTICE_A_DEATH = 3;
  private static final int COPIES = 3;

  void check(Uncounted session) {
    double skew = skewMicros / 1e6;
    double from = session.from() / 1e6;
    double to = session.to() / 1e6;
    for (Event event : workload.events()) {
      if (event.at() <= from + COUNTS_WITHIN + skew) {
        from = Math.max(from, excusesUntil(event) + skew);
      }
    }
    if (to - from > (isAboveCapacity ? ON_FULL_CORES : COUNTS_WITHIN)) {
      findings.violation("P4: a watcher lacked a new session for over 3 s", session);
    }
  }

  private double excusesUntil(Event event) {
    return switch (event) {
      case Event.Kill kill when leavesTooFew(kill) ->
          kill.restartAfter().isPresent() ? Impact.feltUntil(kill) : Double.POSITIVE_INFINITY;
      case Event.Kill kill -> kill.at() + TO_NOTICE_A_DEATH;
      case Event.Partition _, Event.Pause _ -> ((Event.Fault) event).until();
      case Event.Degrade _, Event.Surge _, Event.HotRoom _ -> Impact.feltUntil(event);
      default -> Double.NEGATIVE_INFINITY;
    };
  }

  /** No entry can be written then. */
  private boolean leavesTooFew(Event.Kill kill) {
    long dead =
        workload.events(Event.Kill.class).stream()
            .filter(it -> it.at() <= kill.at())
            .flatMap(it -> it.nodes().stream())
            .distinct()
            .count();
    return workload.nodes() - dead < COPIES;
  }
}
