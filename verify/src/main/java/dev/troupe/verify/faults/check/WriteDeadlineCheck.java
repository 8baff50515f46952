package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.RunClock;
import java.util.HashMap;

/** Every write has its outcome within 5 s, and none is refused for overload at this light load. */
final class WriteDeadlineCheck {
  private static final long DEADLINE = 5 * RunClock.SECOND;

  private final Verdict verdict = new Verdict("Write deadline");

  Verdict judge(History history) {
    for (Attempt attempt : Attempt.allIn(history)) {
      // An increment's record spans its retries.
      if (attempt.end() != null && !attempt.is("increment")) {
        check(attempt.start(), attempt.end());
      }
    }
    var starts = new HashMap<Long, Entry<?>>();
    history.all(Fact.EntityWriting.class).forEach(start -> starts.put(start.fact().write(), start));
    for (Entry<Fact.EntityWritten> end : history.all(Fact.EntityWritten.class)) {
      check(starts.getOrDefault(end.fact().write(), end), end);
      verdict.demand(!end.fact().outcome().equals("OVERLOADED"), "a light load was blamed", end);
    }
    return verdict;
  }

  private void check(Entry<?> start, Entry<?> end) {
    verdict.count("writes");
    verdict.countIf(end.time() - start.time() > DEADLINE / 2, "of them took over 2.5 s");
    verdict.demand(
        end.time() <= start.life().after(start.time(), DEADLINE),
        "a write had no outcome for over 5 s",
        start,
        end);
  }
}
