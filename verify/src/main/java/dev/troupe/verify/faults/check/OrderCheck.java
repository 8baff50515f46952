package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.RunClock.SECOND;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** P1: messages arrive in order and once, and whoever watches is told of a loss. */
final class OrderCheck {
  /** P1 sets no time. This is twice that of P2. */
  private static final long ALWAYS = 10 * SECOND;

  private final Verdict verdict = new Verdict("P1 order");

  Verdict judge(Map<Long, Transcript> transcripts) {
    for (Transcript speaker : transcripts.values()) {
      checkOrder(speaker);
      Transcript listener = transcripts.get(-speaker.id());
      if (listener != null) {
        checkLosses(speaker, listener);
        checkLastWords(speaker, listener);
      }
    }
    return verdict;
  }

  private void checkOrder(Transcript listener) {
    var fired = new HashSet<>(List.of(0));
    var previous = new Entry<>(0, listener.life(), new Fact.Heard(listener.id(), 0, 0, 0));
    boolean died = false;
    for (Entry<Fact.Talk> entry : listener.entries()) {
      if (entry.fact() instanceof Fact.Signalled signal) {
        fired.add(signal.watch());
        died |= SignalCheck.tellsOfDeath(signal);
      } else if (entry.fact() instanceof Fact.Heard heard) {
        long expected = previous.fact().last() + 1;
        verdict.count("messages", heard.last() - heard.first() + 1);
        verdict.countIf(heard.first() > expected, "gaps");
        verdict.demand(
            heard.first() >= expected, "a message came twice or out of order", previous, entry);
        verdict.demand(
            heard.first() <= expected || fired.contains(previous.fact().watch()),
            "a message was skipped, and the next came before the watcher's signal",
            previous,
            entry);
        verdict.demand(
            !died,
            "a message came after the news of its sender's death",
            listener.all(Fact.Signalled.class).reversed(),
            entry);
        previous = new Entry<>(entry.time(), entry.life(), heard);
      }
    }
  }

  private void checkLosses(Transcript speaker, Transcript listener) {
    List<Entry<Fact.Heard>> heard = listener.all(Fact.Heard.class);
    long lastHeard = heard.isEmpty() ? 0 : heard.getLast().fact().last();
    for (Entry<Fact.Saying> burst : speaker.all(Fact.Saying.class)) {
      if (!isHeard(burst.fact(), heard)) {
        boolean told = checkTold(speaker, burst.fact().ownWatch(), burst, listener);
        told |= checkTold(listener, burst.fact().partnerWatch(), burst, speaker);
        verdict.countIf(told, "losses signalled");
        verdict.countIf(told && burst.fact().last() > lastHeard, "with nothing after them");
      }
    }
  }

  private boolean checkTold(Transcript watcher, int watch, Entry<?> burst, Transcript other) {
    if (watch == 0) {
      return false;
    }
    long deadline = watcher.life().after(other.life().after(burst.time(), ALWAYS / 2), ALWAYS / 2);
    boolean told = watcher.signals(watch).stream().anyMatch(it -> it.time() <= deadline);
    verdict.demand(
        told || watcher.attentiveUntil() < deadline,
        "a message was lost, and a watcher was not told",
        burst,
        "watch %d of %d on %s".formatted(watch, watcher.id(), watcher.life()),
        watcher.signals(watch));
    return told;
  }

  /** The reason of a death says that the stream did not end, so nothing before it is missing. */
  private void checkLastWords(Transcript speaker, Transcript listener) {
    List<Entry<Fact.Saying>> bursts = speaker.all(Fact.Saying.class);
    if (bursts.isEmpty() || speaker.ending().isEmpty()) {
      return;
    }
    Entry<Fact.Saying> last = bursts.getLast();
    for (Entry<Fact.Signalled> signal : listener.signals(last.fact().partnerWatch())) {
      if (SignalCheck.isOwnDoing(signal.fact())) {
        verdict.count("last words ahead of a death");
        verdict.demand(
            isHeard(last.fact(), listener.all(Fact.Heard.class)),
            "the news of a death came, but not the last words before it",
            last,
            signal);
      }
    }
  }

  private static boolean isHeard(Fact.Saying burst, List<Entry<Fact.Heard>> heard) {
    long count = 0;
    for (Entry<Fact.Heard> run : heard) {
      long first = Math.max(run.fact().first(), burst.first());
      count += Math.max(0, Math.min(run.fact().last(), burst.last()) - first + 1);
    }
    return count > burst.last() - burst.first();
  }
}
