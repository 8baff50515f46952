package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.RunClock;
import dev.troupe.verify.faults.history.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An entity's last acknowledged write of an element stands, whatever it wrote before. */
final class EntityWriteCheck {
  /** A write's deadline, and then the time in which replicas converge. */
  private static final long TO_SETTLE = 8 * RunClock.SECOND;

  private final Verdict verdict = new Verdict("P4 entities");
  private final History history;
  private final Weather weather;
  private final long clockError;
  private final Map<Long, String> outcomes = new HashMap<>();

  /** The writes to each element of each key, in the order in which they were made. */
  private final Map<String, Map<Long, List<Entry<Fact.EntityWriting>>>> writes = new HashMap<>();

  EntityWriteCheck(History history, Circumstances circumstances, Weather weather) {
    this.history = history;
    this.weather = weather;
    clockError = circumstances.clockError();
  }

  Verdict judge() {
    for (Entry<Fact.EntityWritten> end : history.all(Fact.EntityWritten.class)) {
      outcomes.put(end.fact().write(), end.fact().outcome());
      verdict.count("writes " + end.fact().outcome());
    }
    for (Entry<Fact.EntityWriting> write : history.all(Fact.EntityWriting.class)) {
      writes
          .computeIfAbsent(write.fact().key(), _ -> new HashMap<>())
          .computeIfAbsent(write.fact().element(), _ -> new ArrayList<>())
          .add(write);
    }
    history.all(Fact.EntityRead.class).stream()
        .filter(read -> weather.isWhole(new Span(read.fact().began() - TO_SETTLE, read.time())))
        .forEach(this::check);
    return verdict;
  }

  private void check(Entry<Fact.EntityRead> read) {
    var found = new HashMap<Long, Set<Long>>();
    for (String pair : Circumstances.names(read.fact().values())) {
      int equals = pair.indexOf('=');
      found
          .computeIfAbsent(Long.valueOf(pair.substring(0, equals)), _ -> new HashSet<>())
          .add(Long.valueOf(pair.substring(equals + 1)));
    }
    verdict.count("reads");
    writes
        .getOrDefault(read.fact().key(), Map.of())
        .forEach(
            (element, all) -> {
              if (all.getLast().time() < read.fact().began() - TO_SETTLE) {
                Set<Long> values = found.getOrDefault(element, Set.of(0L));
                verdict.demand(
                    possibleValues(all).containsAll(values),
                    "an entity's acknowledged write was undone by an earlier one",
                    "%d is %s at %.3f".formatted(element, values, read.time() / 1e6),
                    all.reversed().stream().limit(6).map(this::describe).toList());
              }
            });
  }

  /** Those of the last acknowledged write, and of the later ones that were not refused. */
  private Set<Long> possibleValues(List<Entry<Fact.EntityWriting>> all) {
    var possible = new HashSet<Long>();
    Entry<Fact.EntityWriting> last = null;
    for (Entry<Fact.EntityWriting> write : all.reversed()) {
      String outcome = outcomeOf(write);
      boolean mayBeLater =
          last == null || (write.life() != last.life() && write.time() > last.time() - clockError);
      if (mayBeLater && (outcome.equals("Acknowledged") || outcome.equals("Unknown"))) {
        possible.add(write.fact().value());
      }
      if (last == null && outcome.equals("Acknowledged")) {
        last = write;
      }
    }
    if (last == null) {
      possible.add(0L);
    }
    return possible;
  }

  private String outcomeOf(Entry<Fact.EntityWriting> write) {
    return outcomes.getOrDefault(write.fact().write(), "Unknown");
  }

  private String describe(Entry<Fact.EntityWriting> write) {
    return write + ", " + outcomeOf(write);
  }
}
