package dev.troupe.state;

import java.util.concurrent.CompletableFuture;

/** A running subscription to a {@link Shared} value. */
public interface Subscription extends AutoCloseable {
  /**
   * Completes with this subscription when it is closed or its process is gone. It fails if the key
   * holds another type, a value cannot be decoded, or the listener failed.
   */
  CompletableFuture<Subscription> ended();

  /** Ends the subscription. Changes that are already on their way may still arrive. */
  @Override
  void close();
}
