package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bound on all mailboxes of a node together. Past it the largest die first.
 *
 * <p>Each mailbox counts in whole kibibytes, rounded down, so the many that hold a message or two
 * never touch the shared counter.
 */
final class MailboxBudget {
  private static final int GRAIN_BITS = 10;

  private record Candidate(Mailbox<?> mailbox, long bytes) {}

  private final AtomicLong usedGrains = new AtomicLong();
  private final long limitGrains;
  private final ProcessTable table;
  private final Reports reports;

  MailboxBudget(long limitBytes, ProcessTable table, Reports reports) {
    this.limitGrains = limitBytes >> GRAIN_BITS;
    this.table = table;
    this.reports = reports;
  }

  /** Whether a mailbox that holds no more than this counts for nothing. */
  static boolean ignores(int bytes) {
    return bytes >> GRAIN_BITS == 0;
  }

  long usedBytes() {
    return usedGrains.get() << GRAIN_BITS;
  }

  /** Whether the node is past half its budget, and a mailbox of this size is part of the cause. */
  boolean isTightFor(long mailboxBytes) {
    return mailboxBytes >> GRAIN_BITS > 0 && usedGrains.get() > limitGrains / 2;
  }

  /** One mailbox has changed in size. */
  void record(long bytesBefore, long bytesAfter) {
    long change = (bytesAfter >> GRAIN_BITS) - (bytesBefore >> GRAIN_BITS);
    if (change != 0 && usedGrains.addAndGet(change) > limitGrains && change > 0) {
      shed();
    }
  }

  /**
   * Runs in the sender, so that no flood can outrun it. It frees a quarter of the budget, so that
   * the walk over all processes stays rare.
   */
  private synchronized void shed() {
    if (usedGrains.get() <= limitGrains) {
      return;
    }
    List<Candidate> candidates = new ArrayList<>();
    table.forEach(
        pid -> {
          if (pid instanceof Mailbox<?> mailbox && mailbox.backlogBytes() >> GRAIN_BITS > 0) {
            candidates.add(new Candidate(mailbox, mailbox.backlogBytes()));
          }
        });
    candidates.sort(Comparator.comparingLong(Candidate::bytes).reversed());
    for (Candidate largest : candidates) {
      if (usedGrains.get() <= limitGrains * 3 / 4) {
        return;
      }
      reports.overBudget(largest.mailbox(), limitGrains << GRAIN_BITS);
      largest.mailbox().terminate(Reason.MAILBOX_OVERFLOW);
    }
  }
}
