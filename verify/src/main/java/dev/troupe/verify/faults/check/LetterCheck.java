package dev.troupe.verify.faults.check;

import static java.util.stream.Collectors.groupingBy;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.RunClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** A send by name is handled once and in order, or comes back, or a monitor tells of the loss. */
final class LetterCheck {
  /** It may wait 10 s for a holder, and a signal may take 5 s. */
  private static final long OVERDUE = 15 * RunClock.SECOND;

  private final Verdict verdict = new Verdict("Sends by name");

  Verdict judge(History history) {
    history.all(Fact.Letter.class).stream()
        .collect(groupingBy(entry -> entry.fact().writer()))
        .values()
        .forEach(entries -> new Correspondence().check(entries));
    return verdict;
  }

  private final class Correspondence {
    private final Map<Long, Entry<?>> mailed = new HashMap<>();
    private final Map<Long, Entry<?>> fates = new HashMap<>();
    private final Map<Long, Long> newestByReader = new HashMap<>();
    private final TreeSet<Long> signals = new TreeSet<>();
    private long lastMailing;

    void check(List<Entry<Fact.Letter>> entries) {
      entries.forEach(this::note);
      mailed.forEach(this::checkFate);
    }

    private void note(Entry<Fact.Letter> entry) {
      switch (entry.fact()) {
        case Fact.Mailing(var _, long number) -> {
          mailed.put(number, entry);
          lastMailing = entry.time();
        }
        case Fact.Received(var _, long number, long reader) -> {
          settle(number, entry, "handled");
          Long newest = newestByReader.put(reader, number);
          verdict.demand(newest == null || newest < number, "a letter was overtaken", entry);
        }
        case Fact.Returned(var _, long number) -> settle(number, entry, "undelivered");
        case Fact.ReaderDown _ -> signals.add(entry.time());
      }
    }

    private void settle(long number, Entry<?> fate, String kind) {
      verdict.count(kind);
      Entry<?> earlier = fates.put(number, fate);
      if (earlier != null) {
        verdict.demand(false, "a letter was handled or came back, and then again", earlier, fate);
      }
    }

    private void checkFate(long number, Entry<?> mailing) {
      long deadline = mailing.life().after(mailing.time(), OVERDUE);
      Entry<?> fate = fates.get(number);
      boolean settled =
          fate != null && (fate.fact() instanceof Fact.Received || fate.time() <= deadline);
      if (!settled && deadline < lastMailing) {
        Long signal = signals.ceiling(mailing.time());
        verdict.count("losses signalled");
        verdict.demand(
            signal != null && signal <= deadline,
            "a letter was lost, and for 15 s its writer was not told",
            mailing,
            fate == null ? "it never came back" : fate);
      }
    }
  }
}
