package dev.troupe.verify.faults.check;

import static java.util.stream.Collectors.groupingBy;

import dev.troupe.names.Kept;
import dev.troupe.process.Reason;
import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Moving or passivating a kept process loses no work, and fails no call that was made by name. */
final class JobCheck {
  /** The processes of this load end for these reasons only in a move or a passivation. */
  private static final Set<String> LOSSLESS = Set.of("" + Kept.MOVED, "" + Reason.NORMAL);

  private final Verdict verdict = new Verdict("Moves");
  private final History history;
  private final Circumstances circumstances;

  JobCheck(History history, Circumstances circumstances) {
    this.history = history;
    this.circumstances = circumstances;
  }

  Verdict judge() {
    checkStops();
    history.all(Fact.JobOutcome.class).forEach(this::checkCall);
    history.all(Fact.JobTaken.class).stream()
        .collect(groupingBy(it -> it.fact().job()))
        .values()
        .forEach(takings -> verdict.demand(takings.size() == 1, "a job was taken twice", takings));
    return verdict;
  }

  /** No fault excuses this: a process that is cut short does not stop in an orderly way. */
  private void checkStops() {
    Set<Long> done =
        history.all(Fact.JobDone.class).stream()
            .map(it -> it.fact().job())
            .collect(Collectors.toSet());
    Map<Long, List<Entry<Fact.JobTaken>>> undoneByRun =
        history.all(Fact.JobTaken.class).stream()
            .filter(it -> !done.contains(it.fact().job()))
            .collect(groupingBy(it -> it.fact().run()));
    for (Entry<Fact.WorkerStopped> stop : history.all(Fact.WorkerStopped.class)) {
      List<Entry<Fact.JobTaken>> undone = undoneByRun.getOrDefault(stop.fact().run(), List.of());
      boolean moved = stop.fact().reason().equals("" + Kept.MOVED);
      verdict.count(moved ? "moves" : stop.fact().orderly() ? "other stops" : "out of time");
      verdict.demand(
          undone.isEmpty() || !stop.fact().orderly(),
          "a process stopped as if it had finished, and left jobs undone",
          stop,
          undone);
    }
  }

  private void checkCall(Entry<Fact.JobOutcome> outcome) {
    String failure = outcome.fact().failure();
    verdict.count(failure.isEmpty() ? "calls answered" : "calls failed");
    if (LOSSLESS.contains(failure)) {
      verdict.demand(false, "a call was lost in a move or a passivation", outcome);
    } else if (!failure.isEmpty()) {
      long began = outcome.fact().began();
      // Each look covers the 10 s before it, and a call takes 15 s at most.
      verdict.demand(
          List.of(began, (began + outcome.time()) / 2, outcome.time()).stream()
              .anyMatch(circumstances::wasTroubled),
          "a call failed with no fault near it",
          outcome);
    }
  }
}
