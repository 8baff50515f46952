package dev.troupe.process.runtime;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.spi.AnyPid;

/** Whether a mailbox can take one more message of some weight, from a sender that can wait. */
public enum MailboxFit {
  /** It can, and would have room left for other senders unless it is empty. */
  NOW,

  /** It can once its process has taken some mail, or the node has. */
  LATER,

  /** The message alone is over the mailbox's bound, or the node's. */
  NEVER;

  /**
   * A quarter of each bound is left to others. An idle process takes its message at once, so it is
   * not made to wait for those that have filled the node's budget.
   */
  public static MailboxFit of(AnyPid<?> process, long bytes) {
    if (!(process instanceof Mailbox<?> mailbox)) {
      return NOW;
    }
    MailboxLimit limit = mailbox.limit;
    long weight = bytes + MailboxEntry.OVERHEAD_BYTES;
    long budget = mailbox.engine.settings.mailboxBudgetBytes();
    if (weight > Math.min(limit.bytes(), budget)) {
      return NEVER;
    }
    int backlog = mailbox.backlog();
    boolean crowdsItself =
        backlog > 0
            && (backlog >= limit.messages() * 3L / 4
                || mailbox.backlogBytes() + weight > limit.bytes() / 4 * 3);
    boolean crowdsNode =
        !MailboxBudget.ignores(weight)
            && (backlog > 0 || !mailbox.awaitsMail())
            && mailbox.engine.budget.usedBytes() + weight > budget / 4 * 3;
    return crowdsItself || crowdsNode ? LATER : NOW;
  }

  /** Whether a mailbox is no more than half way to its high mark. */
  public static boolean isNearlyEmpty(AnyPid<?> process) {
    return !(process instanceof Mailbox<?> mailbox)
        || (mailbox.backlog() <= mailbox.limit.messages() / 4
            && mailbox.backlogBytes() <= mailbox.limit.bytes() / 4);
  }

  /** Whether a message of this weight would count against its node's budget even if alone. */
  public static boolean isBudgeted(int bytes) {
    return !MailboxBudget.ignores((long) bytes + MailboxEntry.OVERHEAD_BYTES);
  }
}
