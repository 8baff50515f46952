package dev.troupe.topics.runtime;

import dev.troupe.topics.TopicUnavailableException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The requests for a head or for subscribers that have not ended. Their timeouts end with the
 * node's clock, so closing must fail them. Each is here for a few seconds at most. Thread-safe.
 */
final class OpenRequests {
  private final Set<CompletableFuture<?>> open = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  /** Returns the same future, which from now on fails if the node is closed first. */
  <T> CompletableFuture<T> add(CompletableFuture<T> request) {
    open.add(request);
    var _ = request.whenComplete((_, _) -> open.remove(request));
    if (isClosed) {
      fail(request);
    }
    return request;
  }

  void close() {
    isClosed = true;
    open.forEach(OpenRequests::fail);
  }

  private static void fail(CompletableFuture<?> request) {
    request.completeExceptionally(new TopicUnavailableException("This node has been closed"));
  }
}
