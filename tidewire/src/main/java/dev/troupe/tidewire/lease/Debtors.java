package dev.troupe.tidewire.lease;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The lessees that one request waits for. A grantor asks at every message whether it still does,
 * and beside a slow lessee it has hundreds of requests, so each that has caught up is dropped.
 */
final class Debtors {
  /** How many revisions each must have noted. */
  private final Map<Term, Long> awaited = new LinkedHashMap<>();

  void awaitAllOf(Term term) {
    awaited.put(term, term.heard() + term.owed());
  }

  /** A term that has ended is not waited for, unless it runs again. */
  boolean haveAllNoted() {
    for (var all = awaited.entrySet().iterator(); all.hasNext(); ) {
      var next = all.next();
      if (next.getKey().heard() >= next.getValue()) {
        all.remove();
      } else if (next.getKey().isRunning) {
        return false;
      }
    }
    return true;
  }

  int size() {
    return awaited.size();
  }
}
