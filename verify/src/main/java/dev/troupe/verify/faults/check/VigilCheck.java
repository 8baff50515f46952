package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.RunClock.SECOND;
import static java.util.stream.Collectors.groupingBy;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P2 and P3 together: once an idle holder has a successor, its watchers hear of its death. */
final class VigilCheck {
  private static final long OVERDUE = 5 * SECOND;

  /** A node that closes ends its processes a little before its JVM ends. */
  private static final long STOPPING = 5 * SECOND;

  private final Verdict verdict = new Verdict("Idle holders");
  private final History history;
  private final long clockError;
  private final Map<String, Entry<Fact.Sleeping>> starts = new HashMap<>();
  private final Map<String, List<Entry<Fact.Sleeping>>> startsById;

  VigilCheck(History history, Circumstances circumstances) {
    this.history = history;
    clockError = circumstances.clockError();
    history.all(Fact.Sleeping.class).forEach(start -> starts.put(start.fact().pid(), start));
    startsById =
        history.all(Fact.Sleeping.class).stream().collect(groupingBy(it -> it.fact().id()));
  }

  Verdict judge() {
    long end = history.nodes().stream().mapToLong(Life::ended).max().orElse(0);
    history.all(Fact.Following.class).stream()
        .collect(groupingBy(entry -> Map.entry(entry.life(), entry.fact().id())))
        .values()
        .forEach(steps -> check(steps, end));
    return verdict;
  }

  private void check(List<Entry<Fact.Following>> steps, long end) {
    Entry<Fact.Following> last = steps.getLast();
    long lived = last.life().ended();
    for (int index = 0; index < steps.size(); index++) {
      checkWatch(
          steps.get(index),
          index + 1 < steps.size() ? steps.get(index + 1).time() : lived - STOPPING);
    }
    verdict.demand(
        !last.fact().pid().isEmpty()
            || lived < end - STOPPING
            || last.time() > end - ProgressCheck.FINALE,
        "a kept process could not be reached at the end",
        last);
  }

  private void checkWatch(Entry<Fact.Following> watch, long until) {
    Entry<Fact.Sleeping> watched = starts.get(watch.fact().pid());
    if (watched == null) {
      return;
    }
    startsById.getOrDefault(watch.fact().id(), List.of()).stream()
        .filter(next -> next.fact().since() > watched.time() + clockError)
        .findFirst()
        .ifPresent(
            successor -> {
              long due = Math.max(watch.time(), successor.time() + clockError);
              verdict.count("watches of a holder that was succeeded");
              verdict.demand(
                  until <= watch.life().after(due, OVERDUE),
                  "an idle holder had a successor, and for 5 s its watcher was not told",
                  watched,
                  watch,
                  successor,
                  "watched until %.3f".formatted(until / 1e6));
            });
  }
}
