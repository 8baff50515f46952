package dev.troupe.process.spi;

/**
 * Asks a process to stop without losing work. Whoever makes the request holds new messages back,
 * and may let them through again only after it has {@linkplain #withdraw withdrawn} the request.
 * Thread-safe, and nothing blocks.
 *
 * <p>Invariant: either the process acts on a request or it is withdrawn, never both.
 */
public interface StopRequest {
  /** The least that {@link #workLeft} gives until the process has come to the request. */
  long IN_MAILBOX = Integer.MAX_VALUE;

  /** Puts the request behind what is in the mailbox now. Call it once, even after a withdrawal. */
  void submit();

  /** Takes the request back. Returns false if that is too late, or the process is ending anyway. */
  boolean withdraw();

  /** After a withdrawal, tells the process that no other request will follow. */
  void callOff();

  /**
   * How many callbacks and postponed messages the process is waiting for, or else {@link
   * #IN_MAILBOX} plus about how many mailbox entries are ahead of the request. It may be stale.
   */
  long workLeft();
}
