package dev.troupe.process.runtime;

/**
 * Keeps the sends of one process or thread in order while an earlier one is still looking for its
 * receiver, as a send by name may be. A sender has one only for so long, through an {@link
 * Attachment}. All methods but {@link #isEnding} run on the sender's thread, and only {@link #pace}
 * may block.
 */
public interface Sequencer {
  /** Returns true if it takes the message over. Otherwise the caller must deliver it now. */
  <M> boolean takes(Destination<M> target, M message, int bytes);

  /** The same for an exit signal. */
  boolean takesSignal(AnyPid<?> target, Runnable signal);

  /** Runs after a send, and holds the sender back if much is queued. */
  void pace();

  /** Whether so much is queued that {@link #pace} would wait. */
  boolean holdsCallerBack();

  /** Whether a message is queued here for this target, of which its mailbox knows nothing yet. */
  boolean hasQueuedFor(Destination<?> target);

  /** When the queue last ceased to be empty, by the engine's clock. */
  long queuedSince();

  /**
   * The process has run its last handler. Returns true if its death must wait for its last sends,
   * in which case {@code finish} is run later, on a worker.
   */
  boolean takesEnd(Runnable finish);

  /** Whether it has taken the end over. */
  boolean isEnding();
}
