package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.RunClock.SECOND;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.Span;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What was done to the cluster. A fault that makes a demand counts only while it was certainly in
 * force, and one that excuses counts while it may have been.
 */
final class Circumstances {
  /** The longest pause or stall that excuses nothing. The documents say 1.5 s. */
  static final long HARMLESS_STALL = SECOND;

  /** No stream may end before 3 s have passed, so less cannot explain it. */
  private static final long HARMLESS_STARVATION = 3 * SECOND;

  /** For so long after a fault, streams may still end or be missing. */
  static final long AFTERMATH = 10 * SECOND;

  /** Some machines sent others nothing for a span. */
  record Cut(Set<String> from, Set<String> to, Span certain) {
    boolean separates(String one, String other) {
      return (from.contains(one) && to.contains(other))
          || (from.contains(other) && to.contains(one));
    }
  }

  private final History history;
  private final long clockError;
  private final List<Cut> cuts;
  private final Map<List<Life>, List<Span>> partings = new ConcurrentHashMap<>();
  private final Set<String> machines = new TreeSet<>();

  Circumstances(History history, long clockError) {
    this.history = history;
    this.clockError = clockError;
    history.nodes().forEach(life -> machines.add(life.machine()));
    cuts =
        history.all(Fact.Hindered.class).stream()
            .map(Entry::fact)
            .filter(Fact.Hindered::cut)
            .map(it -> new Cut(names(it.from()), names(it.to()), new Span(it.began(), it.ended())))
            .toList();
  }

  static Set<String> names(String list) {
    return list.isEmpty() ? Set.of() : Set.of(list.split(","));
  }

  /** How far the clocks of two machines may differ. */
  long clockError() {
    return clockError;
  }

  Set<String> machines() {
    return machines;
  }

  List<Cut> cuts() {
    return cuts;
  }

  /** When a cut, in either direction, certainly kept two nodes apart. */
  Stream<Span> cutsBetween(Life one, Life other) {
    return partings
        .computeIfAbsent(List.of(one, other), _ -> findCutsBetween(one, other).toList())
        .stream();
  }

  private Stream<Span> findCutsBetween(Life one, Life other) {
    return cuts.stream()
        .filter(cut -> cut.separates(one.machine(), other.machine()))
        .map(Cut::certain)
        .flatMap(cut -> Stream.concat(unbridged(one, other, cut), beforeAnyDetour(one, other, cut)))
        .distinct();
  }

  /** The parts of a cut in which each third node was dead, paused, or cut off from either. */
  private Stream<Span> unbridged(Life one, Life other, Span cut) {
    return without(
        cut,
        history.nodes().stream()
            .flatMap(
                third ->
                    without(
                        new Span(third.began(), third.ended() + SignalCheck.LAST_BREATH),
                        Stream.concat(third.stalls().stream(), cutsFrom(third, one, other)))));
  }

  private Stream<Span> cutsFrom(Life third, Life one, Life other) {
    return cuts.stream()
        .filter(
            cut ->
                cut.separates(third.machine(), one.machine())
                    || cut.separates(third.machine(), other.machine()))
        .map(Cut::certain);
  }

  private static Stream<Span> without(Span whole, Stream<Span> holes) {
    List<Span> rest = List.of(whole);
    for (Span hole : holes.toList()) {
      rest = rest.stream().flatMap(span -> span.without(hole)).toList();
    }
    return rest.stream();
  }

  /** Bridged or not, a cut counts until the two are seen to have met again. */
  private Stream<Span> beforeAnyDetour(Life one, Life other, Span cut) {
    // A detour around an earlier cut may still be in use.
    var justBefore = new Span(cut.from() - 2 * SECOND, cut.from() - 1);
    if (cuts.stream()
        .anyMatch(
            it ->
                it.separates(one.machine(), other.machine())
                    && it.certain().meets(justBefore)
                    && reunion(one, other, it.certain()) < it.certain().to())) {
      return Stream.of();
    }
    return Stream.of(new Span(cut.from(), reunion(one, other, cut)));
  }

  /** When one had the other in reach again within a cut, or else the cut's end. */
  private long reunion(Life one, Life other, Span cut) {
    boolean wasInReach = false;
    for (Entry<Fact.Health> entry : history.all(Fact.Health.class)) {
      if (entry.life() == one) {
        boolean isInReach = names(entry.fact().reachable()).contains(other.machine());
        if (isInReach && !wasInReach && cut.contains(entry.time())) {
          return entry.time();
        }
        wasInReach = isInReach;
      }
    }
    return cut.to();
  }

  /** The machines that a message from this one may have reached in a span, even through others. */
  Set<String> inEarshot(String machine, Span span) {
    var reached = new HashSet<>(Set.of(machine));
    var senders = new ArrayDeque<>(reached);
    for (String sender; (sender = senders.poll()) != null; ) {
      for (String other : machines) {
        if (!isMute(sender, other, span) && reached.add(other)) {
          senders.add(other);
        }
      }
    }
    return reached;
  }

  /** Whether a machine certainly stored nothing in a span. */
  boolean storedNothing(String machine, Span span) {
    var wide = new Span(span.from() - SECOND, span.to() + SECOND);
    return history.nodes().stream()
            .filter(life -> life.machine().equals(machine))
            .noneMatch(life -> presence(life).meets(wide))
        || history.all(Fact.DiskWasSlow.class).stream()
            .map(Entry::fact)
            .filter(slow -> slow.hung() && slow.machine().equals(machine))
            .anyMatch(hung -> new Span(hung.began(), hung.ended()).covers(span))
        || history.all(Fact.DiskWasFull.class).stream()
            .map(Entry::fact)
            .anyMatch(
                full ->
                    full.machine().equals(machine)
                        && new Span(full.began(), full.ended()).covers(span));
  }

  static Span presence(Life life) {
    return new Span(life.began(), life.ended());
  }

  /** Whether anything happened around this time that may have parted two starts. */
  boolean mayHaveParted(Life one, Life other, long time) {
    return faultMayHaveParted(one, other, time) || wasStarved(one, time) || wasStarved(other, time);
  }

  /** The same, not counting a want of cores. */
  boolean faultMayHaveParted(Life one, Life other, long time) {
    Span span = around(time);
    return isUnsteady(one, span)
        || isUnsteady(other, span)
        || history.all(Fact.Hindered.class).stream()
            .filter(entry -> new Span(entry.fact().asked(), entry.time()).meets(span))
            .map(Entry::fact)
            .anyMatch(it -> hinders(it, one, other) || hinders(it, other, one));
  }

  /** Whether anything at all happened around this time. */
  boolean wasTroubled(long time) {
    return sawFault(time) || history.nodes().stream().anyMatch(life -> wasStarved(life, time));
  }

  /** The same, not counting a want of cores. */
  boolean sawFault(long time) {
    Span span = around(time);
    return history.nodes().stream()
            .anyMatch(life -> presence(life).meets(span) && isUnsteady(life, span))
        || damage().anyMatch(span::meets);
  }

  /** When packets may have been dropped, or a disk full or slow. */
  Stream<Span> damage() {
    return Stream.of(
            history.all(Fact.Hindered.class).stream()
                .map(it -> new Span(it.fact().asked(), it.time())),
            history.all(Fact.DiskWasFull.class).stream()
                .map(it -> new Span(it.fact().asked(), it.time())),
            history.all(Fact.DiskWasSlow.class).stream()
                .map(it -> new Span(it.fact().asked(), it.time())))
        .flatMap(Function.identity());
  }

  /** A node that is stopping may take a while over it. */
  private static boolean isUnsteady(Life life, Span span) {
    return life.began() > span.from()
        || life.ended() < span.to() + 5 * SECOND
        || life.stalled(span) > HARMLESS_STALL;
  }

  private static boolean wasStarved(Life life, long time) {
    return life.starved(around(time)) > HARMLESS_STARVATION;
  }

  private static Span around(long time) {
    return new Span(time - AFTERMATH, time + SECOND);
  }

  private static boolean hinders(Fact.Hindered fault, Life from, Life to) {
    return fault.from().equals("*")
        || (names(fault.from()).contains(from.machine())
            && names(fault.to()).contains(to.machine()));
  }

  private boolean isMute(String from, String to, Span span) {
    return cuts.stream()
        .anyMatch(it -> it.certain.covers(span) && it.from.contains(from) && it.to.contains(to));
  }
}
