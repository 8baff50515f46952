package dev.troupe.process.spi;

/**
 * Gives an idle process its chance to stop, while whoever makes the request holds new messages
 * back. Thread-safe, and nothing blocks.
 *
 * <p>Invariant: either the process stops for idleness or the request is withdrawn, never both.
 */
public interface IdleRequest {
  /** Puts the request behind what is in the mailbox now. Call it once, even after a withdrawal. */
  void submit();

  /**
   * Takes the request back, and with it any stop that {@code onIdle} has yet to ask for. Returns
   * false if that is too late, or the process is ending anyway.
   */
  boolean withdraw();

  /** The same, but only if the process has not come to the request. */
  boolean withdrawIfUnseen();

  /** Whether the process is stopping for idleness. */
  boolean isAccepted();
}
