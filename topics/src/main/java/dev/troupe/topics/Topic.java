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
   * The same, unless a message with this key is retained or was in the last 15 s, or in a durable
   * topic the last minute. So it is safe to try again for that long.
   */
  CompletableFuture<Receipt> publish(Key key, E message);

  /**
   * The same, but it is safe to try again at any time. If the topic can no longer tell, the receipt
   * is {@link Receipt#TOO_LATE}.
   *
   * @param after a position of the topic from before the first try with this key
   */
  CompletableFuture<Receipt> publish(Key key, Position after, E message);
}
