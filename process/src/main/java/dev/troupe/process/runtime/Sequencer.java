package dev.troupe.process.runtime;

import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.util.List;

/**
 * Keeps the sends of one process or thread in order while an earlier one is still looking for its
 * receiver, as a send by name may be. A sender has one only for so long. Up to {@link #takesEnd}
 * its methods run on the sender's thread, but for a {@link DeferredSend}, and the rest on any. Only
 * {@link #pace} may block.
 */
public interface Sequencer extends Attachment {
  /**
   * Returns true if it takes the message over. Otherwise the caller must deliver it now.
   *
   * @param offered whether room was found for it, which its receiver may give away again meanwhile
   */
  <M> boolean takes(Destination<M> target, M message, int bytes, boolean offered);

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
   * The process has died after its last handler. Returns true if sends of it are still waiting.
   * They then go on, and the news of its death must pass through {@link #signalEnd}.
   */
  boolean takesEnd();

  /**
   * Fires the watches of one node, on a worker, in such a way that none overtakes a waiting send to
   * its own watcher. See {@link LastWords}.
   */
  void signalEnd(NodeId node, Reason reason, List<Watch> watches);

  /** Runs {@code then} on a worker, once nothing is waiting. */
  void afterAllSends(Runnable then);

  /** Gives up the last sends, as a kill would have, so that nothing waits for them any longer. */
  void dropLastSends();
}
