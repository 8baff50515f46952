package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.RunClock;
import dev.troupe.verify.faults.history.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Saves are linearizable. Each value is new, and names the one that it replaces. All values of one
 * entity that were acknowledged, loaded or replied must lie on one line of descent, and none may be
 * older than one that was seen before its request began.
 */
final class SaveCheck {
  /** In so much fair weather, something must have been saved. */
  private static final long LONG_ENOUGH = 15 * RunClock.SECOND;

  private final Verdict verdict = new Verdict("P4 saves");
  private final History history;
  private final Weather weather;
  private final long clockError;
  private final Map<Long, Entry<Fact.Saving>> origins = new HashMap<>();

  SaveCheck(History history, Circumstances circumstances, Weather weather) {
    this.history = history;
    this.weather = weather;
    clockError = circumstances.clockError();
  }

  Verdict judge() {
    history.all(Fact.Saving.class).forEach(saving -> origins.put(saving.fact().value(), saving));
    history.all(Fact.SawSaved.class).stream()
        .collect(Collectors.groupingBy(seen -> seen.fact().id()))
        .values()
        .forEach(this::check);
    for (Span span : weather.fairSpans()) {
      verdict.demand(
          origins.isEmpty()
              || span.length() - weather.stalled(span) < LONG_ENOUGH
              || history
                  .during(span, Fact.SawSaved.class)
                  .anyMatch(it -> it.fact().how().equals("saves")),
          "nothing was saved in fair weather",
          span);
    }
    return verdict;
  }

  /** {@code sightings} are those of one entity, in order of time. */
  private void check(List<Entry<Fact.SawSaved>> sightings) {
    Map<Long, Integer> line = new HashMap<>(Map.of(0L, 0));
    long tip = 0;
    var newest = new TreeMap<Long, Entry<Fact.SawSaved>>();
    for (Entry<Fact.SawSaved> seen : sightings) {
      long value = seen.fact().value();
      verdict.count(seen.fact().how());
      if (!line.containsKey(value)) {
        List<Long> path = new ArrayList<>();
        long base = value;
        while (!line.containsKey(base) && origins.get(base) instanceof Entry<Fact.Saving> origin) {
          path.add(base);
          base = origin.fact().replaced();
        }
        if (base != tip) {
          verdict.demand(
              false,
              "a saved state was lost, or replaced by a former holder",
              seen,
              "it comes of %d, and not of %d".formatted(base, tip),
              List.copyOf(newest.descendingMap().values()));
          return;
        }
        path.reversed().forEach(each -> line.put(each, line.size()));
        tip = value;
        newest.put(seen.time(), seen);
      }
      var owed = newest.lowerEntry(seen.fact().began() - clockError);
      if (owed != null) {
        verdict.demand(
            line.getOrDefault(value, 0) >= line.getOrDefault(owed.getValue().fact().value(), 0),
            "a saved state was older than one that had been seen",
            seen,
            owed.getValue());
      }
    }
  }
}
