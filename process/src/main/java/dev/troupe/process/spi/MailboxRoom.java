package dev.troupe.process.spi;

/**
 * How much more a mailbox takes before it is past its high mark, and whether its process waits for
 * mail.
 */
public record MailboxRoom(long messages, long bytes, boolean isIdle) {
  public static final MailboxRoom NONE = new MailboxRoom(0, 0, false);

  /** Where there is no mailbox to fill. */
  public static final MailboxRoom ENDLESS =
      new MailboxRoom(Integer.MAX_VALUE, Integer.MAX_VALUE, true);
}
