package dev.troupe.process.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of the links' exit signals that wait in each mailbox.
 *
 * <p>Others can link to a process and die while it takes no turn, so there can be any number of
 * these. They count against the node's budget, but not against the limit of the mailbox, which the
 * death of one node could pass at once. The sums are kept here to spare every process a field.
 */
final class UnreadExits {
  /** Is told of every change of a sum. */
  interface Ledger {
    void record(long bytesBefore, long bytesAfter);
  }

  private final Map<Mailbox<?>, Long> sums = new ConcurrentHashMap<>();
  private final Ledger ledger;

  UnreadExits(Ledger ledger) {
    this.ledger = ledger;
  }

  long bytesOf(Mailbox<?> mailbox) {
    return sums.getOrDefault(mailbox, 0L);
  }

  /** Before the mailbox entry is posted. */
  void add(Mailbox<?> mailbox, MailboxEntry exit) {
    exit.isBudgetedExit = true;
    sums.compute(mailbox, (_, before) -> change(before == null ? 0 : before, exit.weight()));
  }

  /** The process has taken the mailbox entry. */
  void remove(Mailbox<?> mailbox, MailboxEntry exit) {
    sums.computeIfPresent(mailbox, (_, before) -> change(before, -exit.weight()));
    exit.isBudgetedExit = false;
  }

  /** The process is dead. Signals may still be added until it is buried. */
  void removeAll(Mailbox<?> mailbox) {
    sums.computeIfPresent(mailbox, (_, before) -> change(before, -before));
  }

  private @Nullable Long change(long before, long by) {
    ledger.record(before, before + by);
    return before + by == 0 ? null : Long.valueOf(before + by);
  }
}
