package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.RunClock;
import java.util.HashMap;

/** P5: a supervisor restarts exactly as often as its limit allows, then stops and escalates. */
final class LimitCheck {
  private static final long PATIENCE = 30 * RunClock.SECOND;

  private final Verdict verdict = new Verdict("P5 limits");

  Verdict judge(History history) {
    var ends = new HashMap<Long, Entry<Fact.Supervised>>();
    history.all(Fact.Supervised.class).forEach(end -> ends.put(end.fact().trial(), end));
    for (Entry<Fact.Supervising> trial : history.all(Fact.Supervising.class)) {
      Entry<Fact.Supervised> end = ends.get(trial.fact().trial());
      if (end == null) {
        verdict.demand(
            trial.life().ended() < trial.life().after(trial.time(), PATIENCE),
            "a supervisor neither restarted its child nor gave up",
            trial);
      } else {
        check(trial, end);
      }
    }
    return verdict;
  }

  private void check(Entry<Fact.Supervising> trial, Entry<Fact.Supervised> end) {
    int limit = trial.fact().limit();
    int crashes = trial.fact().crashes();
    verdict.countIf(crashes == limit, "times exactly R crashes");
    verdict.countIf(crashes == limit + 1, "times R+1");
    verdict.countIf(crashes > limit + 1, "crash loops");
    verdict.countIf(trial.fact().style().contains("start-up"), "during start-up");
    verdict.countIf(end.fact().escalated(), "children that ignored shutdown");
    verdict.demand(
        end.fact().starts() == limit + 1 && end.fact().escalated() == crashes > limit,
        "a supervisor did not keep to its limit",
        trial,
        end);
    verdict.demand(end.fact().orphans() == 0, "a child outlived its supervisor", trial, end);
  }
}
