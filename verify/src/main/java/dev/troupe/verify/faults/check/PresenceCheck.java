package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.RunClock.SECOND;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.Span;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** In a whole cluster, presence shows the living who were confirmed, and none of the dead. */
final class PresenceCheck {
  /** A removal may be waiting out the 5 s of a failed try, and replicas then have 3 s. */
  private static final long QUIET = 8 * SECOND;

  private static final class Visit {
    final Entry<Fact.Visiting> first;
    long confirmed = Weather.NEVER;
    long ended;

    Visit(Entry<Fact.Visiting> first) {
      this.first = first;
      ended = first.life().ended();
    }
  }

  private final Verdict verdict = new Verdict("Presence");
  private final History history;
  private final Weather weather;
  private final Map<Integer, Map<String, Visit>> byPlace = new HashMap<>();

  PresenceCheck(History history, Weather weather) {
    this.history = history;
    this.weather = weather;
  }

  Verdict judge() {
    for (Entry<Fact.Visiting> entry : history.all(Fact.Visiting.class)) {
      Fact.Visiting fact = entry.fact();
      Visit visit = at(fact.place()).computeIfAbsent("" + fact.visitor(), _ -> new Visit(entry));
      switch (fact.step()) {
        case "present" -> visit.confirmed = entry.time();
        case "leaving" -> visit.ended = entry.time();
        default -> verdict.count("visits");
      }
    }
    history.all(Fact.RollCall.class).forEach(this::check);
    return verdict;
  }

  private Map<String, Visit> at(int place) {
    return byPlace.computeIfAbsent(place, _ -> new HashMap<>());
  }

  private void check(Entry<Fact.RollCall> read) {
    Set<String> seen = Circumstances.names(read.fact().visitors());
    Map<String, Visit> visits = at(read.fact().place());
    verdict.demand(visits.keySet().containsAll(seen), "one who never came was present", read);
    var lately = new Span(read.fact().began() - QUIET, read.time() + SECOND);
    if (!weather.isWhole(lately) || weather.stalled(lately) > Circumstances.HARMLESS_STALL) {
      return;
    }
    verdict.count("reads in a whole cluster");
    visits.forEach(
        (id, visit) -> {
          if (seen.contains(id)) {
            verdict.demand(visit.ended > lately.from(), "the dead were present", visit.first, read);
          } else if (visit.ended > lately.to() && !isStopping(visit.first.life(), lately.to())) {
            verdict.demand(
                weather.settled(Math.min(visit.confirmed, read.time())) > read.fact().began(),
                "a live process was absent",
                visit.first,
                read);
          }
        });
  }

  /** A node that closes ends its processes a little before its JVM ends. */
  private static boolean isStopping(Life life, long time) {
    return life.ended() < time + 5 * SECOND;
  }
}
