package dev.troupe.tidewire.membership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Makes one read of a name at a time. All who ask meanwhile share the next, so each gets a result
 * that is no older than its request. Thread-safe.
 *
 * @param <V> what is read
 */
public final class SharedReads<V> {
  private final Function<String, CompletableFuture<V>> read;

  /** For each name that is being read, the requests that have come since. */
  private final Map<String, List<CompletableFuture<V>>> waiting = new HashMap<>();

  /** Each read must end by itself. A request takes as long as two at most. */
  public SharedReads(Function<String, CompletableFuture<V>> read) {
    this.read = read;
  }

  /** The result is the caller's own, and may be cancelled. */
  public CompletableFuture<V> of(String name) {
    var request = new CompletableFuture<V>();
    synchronized (waiting) {
      if (waiting.putIfAbsent(name, new ArrayList<>()) instanceof List<CompletableFuture<V>> next) {
        next.add(request);
        return request;
      }
    }
    read(name, List.of(request));
    return request;
  }

  private void read(String name, List<CompletableFuture<V>> requests) {
    var _ =
        CompletableFuture.completedFuture(name)
            .thenCompose(read)
            .whenComplete(
                (value, failure) -> {
                  requests.forEach(
                      failure == null
                          ? request -> request.complete(value)
                          : request -> request.completeExceptionally(failure));
                  readNext(name);
                });
  }

  private void readNext(String name) {
    List<CompletableFuture<V>> requests;
    synchronized (waiting) {
      requests = Objects.requireNonNull(waiting.remove(name));
      if (requests.isEmpty()) {
        return;
      }
      waiting.put(name, new ArrayList<>());
    }
    read(name, requests);
  }
}
