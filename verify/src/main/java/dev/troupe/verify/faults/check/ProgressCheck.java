package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.RunClock.SECOND;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A system that refuses everything breaks no other rule. In fair weather every node must get work
 * done, and at the end everything must be served: each key, name, kept process and chat room.
 */
final class ProgressCheck {
  /** The last stretch must be whole for this long. */
  static final long FINALE = 15 * SECOND;

  private static final long LONG_ENOUGH = 8 * SECOND;

  private final Verdict verdict = new Verdict("Progress");
  private final History history;
  private final Weather weather;
  private final List<Attempt> writes;

  ProgressCheck(History history, Weather weather) {
    this.history = history;
    this.weather = weather;
    writes = Attempt.allIn(history);
  }

  Verdict judge() {
    for (Entry<Fact.Recovery> recovery : history.all(Fact.Recovery.class)) {
      verdict.countIf(recovery.fact().succeeded(), "recoveries");
      verdict.demand(recovery.fact().succeeded(), "the cluster did not recover", recovery);
    }
    for (Entry<Fact.RestartWatched> restart : history.all(Fact.RestartWatched.class)) {
      verdict.count("restarts beside a bad disk");
      verdict.demand(restart.fact().ready(), "a bad disk kept a node from becoming ready", restart);
    }
    List<Span> fair = weather.fairSpans().stream().filter(this::isLongEnough).toList();
    fair.forEach(this::checkEveryNodeWorks);
    long end = history.nodes().stream().mapToLong(Life::ended).max().orElse(0);
    boolean endsWhole =
        !fair.isEmpty()
            && weather.isWhole(fair.getLast())
            && fair.getLast().length() >= FINALE
            && fair.getLast().to() > end - FINALE;
    if (endsWhole) {
      checkEverythingIsServed(fair.getLast());
    } else {
      long stalled = weather.stalled(new Span(end - 2 * FINALE, end));
      verdict.demand(
          false,
          stalled > Circumstances.HARMLESS_STALL
              ? "nothing is shown: the machine stalled while the run ended"
              : "the cluster was not whole at the end",
          "fair weather: " + weather.fairSpans());
    }
    return verdict;
  }

  private boolean isLongEnough(Span span) {
    return span.length() - weather.stalled(span) >= LONG_ENOUGH;
  }

  private void checkEveryNodeWorks(Span span) {
    verdict.count(weather.isWhole(span) ? "whole stretches" : "stretches with a node dead");
    var late = new Span(span.from() + SECOND, span.to());
    Set<Life> nodes = Set.copyOf(weather.living(span.to()));
    demandAll("a node heard no message", late, nodes, recorders(late, Fact.Heard.class, _ -> true));
    demandAll(
        "a node had no write acknowledged", late, nodes, writers(late, it -> !it.isOfValue()));
    if (writes.stream().anyMatch(Attempt::isOfValue)) {
      demandAll("a node set no value", late, nodes, writers(late, it -> it.is("set")));
    }
    demandAll(
        "a node was given no name",
        late,
        nodes,
        recorders(late, Fact.Registered.class, it -> it.answer().equals("Held")));
    demandAll(
        "a node ended no crash loop",
        late,
        nodes,
        recorders(late, Fact.Supervised.class, _ -> true));
    checkPostsCome(late);
  }

  /**
   * Signing in takes a read. If that has to wait for the dead, posts are due once they are back.
   */
  private void checkPostsCome(Span span) {
    boolean waited = !anyPostCame(span) && weather.allRestartedSinceWhole(span.from());
    verdict.countIf(waited, "waits of the chat for a dead node's disk");
    Span due = waited ? new Span(span.from(), weather.settled(span.to())) : span;
    verdict.demand(anyPostCame(due), "no post came", due);
  }

  private boolean anyPostCame(Span span) {
    return history.during(span, Fact.Delivered.class).findAny().isPresent();
  }

  private void checkEverythingIsServed(Span finale) {
    var always = new Span(Long.MIN_VALUE, finale.from());
    var late = new Span(finale.to() - FINALE / 2, finale.to());
    Set<String> held = collect(late, Fact.Holding.class, Fact.Holding::name);
    demandAll(
        "a name had no holder",
        late,
        collect(always, Fact.Registered.class, Fact.Registered::name),
        held);
    demandAll(
        "a kept process was not running",
        late,
        collect(always, Fact.KeptAlive.class, Fact.KeptAlive::name),
        held);
    checkEveryKeyIsRead(always, finale);
    checkEveryRoomIsHeard(late);
  }

  private void checkEveryKeyIsRead(Span before, Span finale) {
    var settled = new Span(weather.settled(finale.from()), finale.to());
    Stream<Map.Entry<String, String>> reads =
        Stream.of(
                facts(settled, Fact.ReadSet.class).map(it -> Map.entry(it.key(), it.source())),
                facts(settled, Fact.ReadValues.class).map(it -> Map.entry(it.key(), it.source())),
                facts(settled, Fact.ReadCounter.class).map(it -> Map.entry(it.key(), it.source())))
            .flatMap(Function.identity());
    Set<String> onThreeReplicas =
        reads
            .distinct()
            .filter(read -> !Set.of("any", "agreed", "subscription").contains(read.getValue()))
            .collect(Collectors.groupingBy(Map.Entry::getKey, Collectors.counting()))
            .entrySet()
            .stream()
            .filter(key -> key.getValue() >= 3)
            .map(Map.Entry::getKey)
            .collect(toSet());
    Set<String> keys = collect(before, Fact.Writing.class, Fact.Writing::key);
    verdict.count("keys read from three replicas at the end", keys.size());
    demandAll("a key could not be read from three replicas", settled, keys, onThreeReplicas);
  }

  private void checkEveryRoomIsHeard(Span late) {
    var seats = new HashMap<Long, Integer>();
    var wanted = new TreeSet<String>();
    for (Entry<Fact.SignedIn> entry : history.all(Fact.SignedIn.class)) {
      Fact.SignedIn signedIn = entry.fact();
      seats.put(signedIn.connection(), signedIn.seat());
      Circumstances.names(signedIn.rooms()).forEach(it -> wanted.add(signedIn.seat() + " " + it));
    }
    Set<String> heard =
        collect(late, Fact.Delivered.class, it -> seats.get(it.connection()) + " " + it.room());
    demandAll("a client heard nothing of a room that it had joined", late, wanted, heard);
  }

  private void demandAll(String violation, Span span, Set<?> wanted, Set<?> seen) {
    List<?> missing = wanted.stream().filter(it -> !seen.contains(it)).toList();
    verdict.demand(missing.isEmpty(), violation, span, missing);
  }

  private Set<Life> writers(Span span, Predicate<Attempt> counts) {
    return writes.stream()
        .filter(it -> it.isAcknowledged() && span.contains(it.over()) && counts.test(it))
        .map(it -> it.start().life())
        .collect(toSet());
  }

  private <F extends Fact> Set<Life> recorders(Span span, Class<F> kind, Predicate<F> counts) {
    return history
        .during(span, kind)
        .filter(it -> counts.test(it.fact()))
        .map(Entry::life)
        .collect(toSet());
  }

  private <F extends Fact> Set<String> collect(Span span, Class<F> kind, Function<F, String> name) {
    return facts(span, kind).map(name).collect(toCollection(TreeSet::new));
  }

  private <F extends Fact> Stream<F> facts(Span span, Class<F> kind) {
    return history.during(span, kind).map(Entry::fact);
  }
}
