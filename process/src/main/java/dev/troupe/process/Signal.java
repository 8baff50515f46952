package dev.troupe.process;

/**
 * News of another process. Signals arrive after the messages that the same process sent earlier.
 * Those of links and monitors are never refused, and do not count against a mailbox. A trapped
 * {@link Context#exit} counts like a message.
 */
public sealed interface Signal permits Down, Exit {
  /** The process that the signal is about. */
  Pid<?> pid();

  /** Why it ended, or why it wants the receiver to. */
  Reason reason();
}
