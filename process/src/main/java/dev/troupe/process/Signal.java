package dev.troupe.process;

/**
 * News of another process. Signals are never refused, do not count against a mailbox, and arrive
 * after the messages that the same process sent earlier.
 */
public sealed interface Signal permits Down, Exit {
  /** The process that the signal is about. */
  Pid<?> pid();

  /** Why it ended, or why it wants the receiver to. */
  Reason reason();
}
