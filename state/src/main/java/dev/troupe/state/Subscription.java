package dev.troupe.state;

import java.util.concurrent.CompletableFuture;

/** A running subscription to a {@link Shared} value. */
public interface Subscription extends AutoCloseable {
  /**
   * Completes with this subscription when it is closed or its process is gone. It fails if the key
   * holds another type, a value cannot be decoded, or the listener failed. While the subscription
   * runs, a move or a stop of that process does not wait for its callbacks on this.
   */
  CompletableFuture<Subscription> ended();

  /**
   * Completes with this subscription once its subscriber has been sent all that one of the key's
   * homes had at some time after this call. So it then knows as much as a {@link Shared#read} would
   * tell it, and no rows are sent twice. It fails with a {@link StateUnavailableException} if no
   * home has answered within 5 s, or if the subscription has ended.
   */
  CompletableFuture<Subscription> catchUp();

  /** Ends the subscription. Changes that are already on their way may still arrive. */
  @Override
  void close();
}
