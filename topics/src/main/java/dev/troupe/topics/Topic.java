package dev.troupe.topics;

import dev.troupe.process.InvalidMessageException;
import java.util.concurrent.CompletableFuture;

/** A topic to which any process or thread may publish. */
public interface Topic<E> extends Subscribable<E> {
  /**
   * Publishes a message. Those of one process or thread keep their order.
   *
   * @return completes within about 3 s, and never fails
   * @throws InvalidMessageException if the message cannot be encoded
   */
  CompletableFuture<Receipt> publish(E message);

  /**
   * The same, unless a message with this key is retained or was in the last 15 s. So it is safe to
   * try again. A durable topic remembers a key for a minute.
   */
  CompletableFuture<Receipt> publish(Key key, E message);
}
