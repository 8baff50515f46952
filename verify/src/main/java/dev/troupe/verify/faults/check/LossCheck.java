package dev.troupe.verify.faults.check;

import dev.troupe.process.Reason;
import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.RunClock;
import java.util.HashMap;
import java.util.Map;

/** A monitor that was there before a send hears of its loss, and offers overflow no mailbox. */
final class LossCheck {
  /** A send may wait 10 s for a holder, and a signal may take 5 s. */
  private static final long OVERDUE = 15 * RunClock.SECOND;

  private final Verdict verdict = new Verdict("P1 losses");
  private final History history;
  private final long clockError;

  LossCheck(History history, long clockError) {
    this.history = history;
    this.clockError = clockError;
  }

  Verdict judge() {
    history.all(Fact.Skipped.class).forEach(this::checkGap);
    Map<Long, Entry<Fact.Accounted>> accounts = new HashMap<>();
    history.all(Fact.Accounted.class).forEach(it -> accounts.putIfAbsent(it.fact().trial(), it));
    history.all(Fact.Entrusting.class).forEach(send -> checkSend(send, accounts));
    for (Entry<Fact.OfferedTo> end : history.all(Fact.OfferedTo.class)) {
      verdict.count("rounds of offers");
      verdict.demand(
          !end.fact().reason().equals(Reason.MAILBOX_OVERFLOW.toString()),
          "offers by name overflowed a mailbox",
          end);
    }
    return verdict;
  }

  private void checkGap(Entry<Fact.Skipped> entry) {
    Fact.Skipped gap = entry.fact();
    verdict.count("gaps before a receiver that monitors again");
    verdict.demand(gap.before() < gap.after(), "a number came again, or late", entry);
    verdict.demand(
        gap.lastLostAt() <= gap.monitoredAt() + clockError,
        "a message was lost under the receiver's monitor, and the next came before any signal",
        entry);
  }

  private void checkSend(Entry<Fact.Entrusting> send, Map<Long, Entry<Fact.Accounted>> accounts) {
    long deadline = send.life().after(send.time(), OVERDUE);
    if (deadline < send.life().ended()) {
      Entry<Fact.Accounted> account = accounts.get(send.fact().trial());
      verdict.count("sends " + send.fact().kind());
      verdict.demand(
          account != null && account.time() <= deadline,
          "a send %s was lost, and for 15 s no monitor of its name fired"
              .formatted(send.fact().kind()),
          send,
          account == null ? "nothing came of it" : account);
    }
  }
}
