package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.RunClock.SECOND;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.Span;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** P2: every watch fires once, within 5 s of a death or a cut, and never without a cause. */
final class SignalCheck {
  static final long LIMIT = 5 * SECOND;

  /** A node may have run for a beat after its last entry. */
  static final long LAST_BREATH = SECOND / 5;

  /** A node that fails or stops ends its processes, and may take this long to exit. */
  private static final long STOPPING = 25 * SECOND;

  private final Verdict verdict = new Verdict("P2 signals");
  private final History history;
  private final Circumstances circumstances;

  /** Why a watch must fire, and since when. */
  private record Cause(String kind, long time, long deadline) {}

  SignalCheck(History history, Circumstances circumstances) {
    this.history = history;
    this.circumstances = circumstances;
  }

  static boolean tellsOfDeath(Fact.Signalled signal) {
    return !signal.reason().equals("NO_CONNECTION");
  }

  /** Whether the reason is one that a talker gives itself. */
  static boolean isOwnDoing(Fact.Signalled signal) {
    return List.of("NORMAL", "KILLED").contains(signal.reason())
        || signal.reason().contains("as planned");
  }

  Verdict judge(Map<Long, Transcript> transcripts) {
    for (Transcript watcher : transcripts.values()) {
      verdict.demand(watcher.signals(0).isEmpty(), "a signal of no watch", watcher.signals(0));
      var death = Optional.ofNullable(transcripts.get(-watcher.id())).flatMap(Transcript::ending);
      for (Entry<Fact.Watching> watch : watcher.all(Fact.Watching.class)) {
        history
            .life(watch.fact().target())
            .ifPresent(target -> check(watcher, watch, target, death));
      }
    }
    return verdict;
  }

  private void check(
      Transcript watcher,
      Entry<Fact.Watching> watch,
      Life target,
      Optional<Entry<Fact.Ending>> death) {
    List<Entry<Fact.Signalled>> signals = watcher.signals(watch.fact().watch());
    verdict.count(watch.fact().link() ? "links" : "monitors");
    verdict.countIf(target.ended() < watch.time(), "of an old incarnation");
    verdict.countIf(
        death.filter(it -> Math.abs(it.time() - watch.time()) < SECOND / 200).isPresent(),
        "within 5 ms of the death");
    verdict.demand(signals.size() <= 1, "a watch fired twice", watch, signals);
    Cause cause = firstCause(watch, target, death);
    long fired = signals.isEmpty() ? watcher.attentiveUntil() : signals.getFirst().time();
    verdict.demand(
        fired <= cause.deadline + circumstances.clockError(),
        "a watch did not fire within 5 s of " + cause.kind,
        watch,
        cause,
        signals);
    if (!signals.isEmpty()) {
      verdict.countIf(fired >= cause.time, "fired on " + cause.kind);
      checkIsTrue(watch, signals.getFirst(), target, death);
    }
  }

  private Cause firstCause(
      Entry<Fact.Watching> watch, Life target, Optional<Entry<Fact.Ending>> death) {
    Life watcher = watch.life();
    long since = watch.time();
    long gone = Math.max(since, target.ended() + LAST_BREATH);
    Stream<Cause> nodeDeath =
        Stream.of(new Cause("a node's death", gone - LAST_BREATH, watcher.after(gone, LIMIT)));
    Stream<Cause> processDeath =
        death.stream()
            .map(ending -> Math.max(since, ending.time()))
            .map(time -> new Cause("a death", time, bothRan(watcher, target, time)));
    Stream<Cause> cuts = outages("a cut", circumstances.cutsBetween(watcher, target), watch);
    Stream<Cause> pauses =
        outages("a pause", target == watcher ? Stream.of() : target.stalls().stream(), watch);
    return Stream.of(nodeDeath, processDeath, cuts, pauses)
        .flatMap(causes -> causes)
        .reduce((one, other) -> one.deadline <= other.deadline ? one : other)
        .orElseThrow();
  }

  private static long bothRan(Life watcher, Life target, long time) {
    long deadline = watcher.after(time, LIMIT);
    return target == watcher ? deadline : deadline + target.stalled(new Span(time, deadline));
  }

  /** An outage that is over before the deadline need not be signalled. */
  private static Stream<Cause> outages(String kind, Stream<Span> spans, Entry<?> watch) {
    return spans.flatMap(
        span -> {
          long time = Math.max(watch.time(), span.from());
          long deadline = watch.life().after(time, LIMIT);
          return deadline <= span.to() ? Stream.of(new Cause(kind, time, deadline)) : Stream.of();
        });
  }

  private void checkIsTrue(
      Entry<Fact.Watching> watch,
      Entry<Fact.Signalled> signal,
      Life target,
      Optional<Entry<Fact.Ending>> death) {
    long time = signal.time();
    if (tellsOfDeath(signal.fact())) {
      boolean died = death.filter(it -> it.time() <= time + circumstances.clockError()).isPresent();
      verdict.demand(
          died || target.ended() < time + STOPPING,
          "a living process was said dead",
          watch,
          signal);
    } else {
      boolean explained = circumstances.mayHaveParted(watch.life(), target, time);
      verdict.countStarvedIf(
          explained && !circumstances.faultMayHaveParted(watch.life(), target, time),
          "explained only by starvation");
      verdict.demand(explained, "a connection was lost between two healthy nodes", watch, signal);
    }
  }
}
