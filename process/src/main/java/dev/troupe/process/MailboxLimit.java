package dev.troupe.process;

/**
 * How much may wait for one process. Half of either bound is the high mark, past which an alarm is
 * logged and {@link Recipient#offer} refuses. Past a bound the process dies with {@link
 * Reason#MAILBOX_OVERFLOW}. Messages that have waited for a cluster-wide name to be looked up, and
 * then arrive in one burst, may pass the bounds by up to 128 MiB.
 *
 * <p>Signals never count against a mailbox. Sizes are estimates, and a large message that many
 * mailboxes share counts once towards the node's bound.
 *
 * @param messages the bound on their number
 * @param bytes the bound on their estimated size on the heap
 */
public record MailboxLimit(int messages, int bytes) {
  /** 100,000 messages or 128 MiB. */
  public static final MailboxLimit DEFAULT = new MailboxLimit(100_000, 128 << 20);

  /** Checks that both bounds are positive. */
  public MailboxLimit {
    if (messages < 1 || bytes < 1) {
      throw new IllegalArgumentException(
          "A mailbox limit must be positive, not %d messages and %d bytes"
              .formatted(messages, bytes));
    }
  }
}
