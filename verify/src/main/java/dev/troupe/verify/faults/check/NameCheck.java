package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.RunClock;
import dev.troupe.verify.faults.history.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** P3: a name has one live holder at most, and only a majority of its group can give it. */
final class NameCheck {
  private final Verdict verdict = new Verdict("P3 names");
  private final History history;
  private final Circumstances circumstances;

  NameCheck(History history, Circumstances circumstances) {
    this.history = history;
    this.circumstances = circumstances;
  }

  Verdict judge() {
    checkHolders();
    checkTokens();
    history.all(Fact.Registered.class).forEach(this::checkMajority);
    for (Entry<Fact.NameLost> loss : history.all(Fact.NameLost.class)) {
      verdict.count("names lost");
      boolean explained = circumstances.wasTroubled(loss.time());
      verdict.countStarvedIf(
          explained && !circumstances.sawFault(loss.time()), "names lost only by starvation");
      verdict.demand(explained, "a name was lost in a healthy cluster", loss);
    }
    return verdict;
  }

  /** Once a newer tenure has shown itself, an older one may prove nothing about a later moment. */
  private void checkHolders() {
    Map<Long, Entry<Fact.Holding>> firstProofs = new HashMap<>();
    Map<Long, Entry<Fact.Holding>> lastProofs = new HashMap<>();
    Map<Long, Entry<Fact.Holding>> successors = new HashMap<>();
    Map<String, Long> newest = new HashMap<>();
    for (Entry<Fact.Holding> proof : history.all(Fact.Holding.class)) {
      long tenure = proof.fact().tenure();
      lastProofs.put(tenure, proof);
      if (firstProofs.putIfAbsent(tenure, proof) == null) {
        Long previous = newest.put(proof.fact().name(), tenure);
        if (previous != null) {
          successors.put(previous, proof);
        }
      }
    }
    verdict.count("tenures", firstProofs.size());
    successors.forEach(
        (tenure, next) -> {
          Entry<Fact.Holding> last = lastProofs.getOrDefault(tenure, next);
          for (var rival = next; rival != null; rival = successors.get(rival.fact().tenure())) {
            if (rival.time() + circumstances.clockError() >= last.fact().since()) {
              break;
            }
            // A first proof may be recorded late, by a holder that was paused and is long gone.
            long rivalSince = lastProofs.getOrDefault(rival.fact().tenure(), rival).fact().since();
            Entry<Fact.Holding> first = firstProofs.getOrDefault(tenure, last);
            verdict.demand(
                rivalSince <= first.time() + circumstances.clockError(),
                "a name had two live holders",
                first,
                rival,
                last);
          }
          verdict.countIf(wasPausedAt(last.life(), next.time()), "taken from a paused holder");
        });
  }

  private static boolean wasPausedAt(Life life, long time) {
    return life.stalls().stream()
        .anyMatch(stall -> stall.contains(time) && stall.length() > 2 * RunClock.SECOND);
  }

  private void checkTokens() {
    Map<String, List<Entry<Fact.Fenced>>> given = new HashMap<>();
    for (Entry<Fact.Fenced> later : history.all(Fact.Fenced.class)) {
      verdict.count("fencing tokens");
      var earlier = given.computeIfAbsent(later.fact().name(), _ -> new ArrayList<>());
      for (Entry<Fact.Fenced> other :
          earlier.subList(Math.max(0, earlier.size() - 100), earlier.size())) {
        boolean precedes = other.time() + circumstances.clockError() < later.fact().began();
        verdict.demand(
            precedes
                ? other.fact().token() < later.fact().token()
                : other.fact().token() != later.fact().token(),
            "a fencing token was no greater than an earlier holder's",
            other,
            later);
      }
      earlier.add(later);
    }
  }

  private void checkMajority(Entry<Fact.Registered> attempt) {
    Set<String> group = Circumstances.names(attempt.fact().group());
    var span = new Span(attempt.fact().began(), attempt.time());
    Set<String> near = circumstances.inEarshot(attempt.life().machine(), span);
    boolean minority =
        !group.isEmpty() && group.stream().filter(near::contains).count() * 2 <= group.size();
    verdict.count("registrations");
    verdict.countIf(minority, "on a minority side");
    verdict.demand(
        !minority || !attempt.fact().answer().equals("Held"),
        "a name was given without a majority",
        attempt,
        "in reach: " + near);
  }
}
