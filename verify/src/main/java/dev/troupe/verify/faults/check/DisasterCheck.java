package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.RunClock.SECOND;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.Span;
import java.util.List;
import java.util.Set;

/**
 * What is particular to F1, F2 and F3. That the rest of the cluster runs on meanwhile, and keeps
 * its promises, is for the other checks.
 */
final class DisasterCheck {
  private static final long LONG_CUT = 30 * SECOND;
  private static final long RESTART_PATIENCE = 15 * SECOND;
  private static final long FLOOD_PATIENCE = 60 * SECOND;

  private final History history;
  private final Circumstances circumstances;

  DisasterCheck(History history, Circumstances circumstances) {
    this.history = history;
    this.circumstances = circumstances;
  }

  Verdict judgeCrowds() {
    var verdict = new Verdict("F1 big death");
    for (Entry<Fact.WatchingCrowd> crowd : history.all(Fact.WatchingCrowd.class)) {
      List<Entry<Fact.CrowdDown>> downs =
          history.all(Fact.CrowdDown.class).stream()
              .filter(down -> down.fact().crowd() == crowd.fact().crowd())
              .toList();
      long death = history.life(crowd.fact().target()).map(Life::ended).orElse(0L);
      long since = Math.max(crowd.time(), death + SignalCheck.LAST_BREATH);
      long fired = downs.isEmpty() ? crowd.life().ended() : downs.getFirst().time();
      verdict.count("monitors fired", downs.isEmpty() ? 0 : downs.getFirst().fact().fired());
      verdict.demand(
          fired <= crowd.life().after(since, SignalCheck.LIMIT) + circumstances.clockError(),
          "not every monitor of a dead node's processes fired within 5 s",
          crowd,
          "the node died at %.3f".formatted(death / 1e6),
          downs);
      verdict.demand(
          downs.stream().allMatch(it -> it.fact().repeats() == 0), "a monitor fired twice", downs);
    }
    history.all(Fact.LinkedToCrowd.class).forEach(crowd -> checkLinked(crowd, verdict));
    return verdict;
  }

  private void checkLinked(Entry<Fact.LinkedToCrowd> crowd, Verdict verdict) {
    var end =
        history.all(Fact.LinkedCrowdEnded.class).stream()
            .filter(it -> it.fact().crowd() == crowd.fact().crowd())
            .findFirst();
    long death = history.life(crowd.fact().target()).map(Life::ended).orElse(0L);
    long deadline = crowd.life().after(Math.max(crowd.time(), death), RESTART_PATIENCE);
    verdict.demand(
        end.map(Entry::time).orElse(crowd.life().ended()) <= deadline + circumstances.clockError(),
        "not every child that was linked to a dead node was back within 15 s",
        crowd,
        end);
    end.ifPresent(
        it -> {
          verdict.count("linked children restarted", it.fact().restarted());
          verdict.demand(
              it.fact().failure().isEmpty(), "one node's death ended a supervisor", crowd, it);
        });
  }

  Verdict judgeFloods() {
    var verdict = new Verdict("F2 flood");
    for (Entry<Fact.Flooding> flood : history.all(Fact.Flooding.class)) {
      var end =
          history.all(Fact.Flooded.class).stream()
              .filter(it -> it.fact().flood() == flood.fact().flood())
              .findFirst();
      Life sender = flood.life();
      Life receiver = history.life(flood.fact().target()).orElse(sender);
      verdict.demand(
          end.isPresent() || sender.ended() < sender.after(flood.time(), FLOOD_PATIENCE),
          "a flooded receiver neither died nor let its sender finish",
          flood);
      end.ifPresent(
          it -> {
            boolean overflowed = it.fact().reason().equals("MAILBOX_OVERFLOW");
            verdict.count("messages to a slow receiver", overflowed ? it.fact().messages() : 0);
            verdict.demand(
                overflowed
                    || circumstances.mayHaveParted(sender, receiver, flood.time())
                    || circumstances.mayHaveParted(sender, receiver, it.time()),
                "a flood ended more than its receiver",
                flood,
                it);
          });
    }
    return verdict;
  }

  /** On every side of three or more, writes go on; and some side can always register a name. */
  Verdict judgeLongCuts(Weather weather) {
    var verdict = new Verdict("F3 long cut");
    for (Circumstances.Cut cut : circumstances.cuts()) {
      Span span = cut.certain();
      if (span.length() >= LONG_CUT) {
        verdict.count("sides of 30 s cuts");
        long written = acknowledgedOn(cut.from(), span);
        verdict.count("writes on them", written);
        verdict.count("names given on them", heldOn(cut.from(), span));
        var late = new Span(span.to() - 8 * SECOND, span.to());
        verdict.demand(
            acknowledgedOn(cut.from(), late) > 0 || !isAbleSide(cut.from(), late, weather),
            "a side of three healthy nodes took no write",
            cut);
      }
    }
    return verdict;
  }

  private boolean isAbleSide(Set<String> side, Span span, Weather weather) {
    boolean nothingElse =
        circumstances.damage().filter(span::meets).allMatch(it -> it.length() >= LONG_CUT)
            && circumstances.cuts().stream().filter(it -> it.certain().meets(span)).count() == 2;
    return nothingElse
        && weather.stalled(span) < span.length() / 2
        && history.all(Fact.Health.class).stream()
                .filter(it -> it.fact().ready() && it.time() < span.from())
                .map(Entry::life)
                .distinct()
                .filter(life -> side.contains(life.machine()) && life.ended() > span.to())
                .count()
            >= 3;
  }

  private long acknowledgedOn(Set<String> side, Span span) {
    return Attempt.allIn(history).stream()
        .filter(it -> !it.isOfValue() && it.isAcknowledged())
        .filter(it -> side.contains(it.machine()) && span.contains(it.over()))
        .count();
  }

  private long heldOn(Set<String> side, Span span) {
    return history
        .during(span, Fact.Registered.class)
        .filter(it -> side.contains(it.life().machine()) && it.fact().answer().equals("Held"))
        .count();
  }
}
