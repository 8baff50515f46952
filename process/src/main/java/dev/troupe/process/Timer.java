package dev.troupe.process;

/** A message that is due later. It ends with the process that set it. */
public interface Timer {
  /**
   * Stops the timer. When its process calls this, it sees no message from the timer afterwards, not
   * even one that is already queued.
   *
   * @return whether a message was still to come
   */
  boolean cancel();
}
