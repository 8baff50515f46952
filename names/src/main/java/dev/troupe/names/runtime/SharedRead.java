package dev.troupe.names.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A costly read that runs once at a time. Each caller gets one that begins after its call, and
 * shares that with all who have come meanwhile. Thread-safe.
 */
final class SharedRead<T> {
  private final Supplier<CompletableFuture<T>> read;
  private boolean isRunning;
  private @Nullable CompletableFuture<T> next;

  SharedRead(Supplier<CompletableFuture<T>> read) {
    this.read = read;
  }

  CompletableFuture<T> next() {
    CompletableFuture<T> result;
    boolean begins;
    synchronized (this) {
      result = next != null ? next : new CompletableFuture<>();
      next = result;
      begins = !isRunning;
      isRunning = true;
    }
    if (begins) {
      runNext();
    }
    return result;
  }

  private void runNext() {
    if (takeNext() instanceof CompletableFuture<T> result) {
      var _ =
          CompletableFuture.completedFuture(true)
              .thenCompose(_ -> read.get())
              .whenComplete(
                  (value, failure) -> {
                    var _ =
                        failure == null
                            ? result.complete(value)
                            : result.completeExceptionally(failure);
                    runNext();
                  });
    }
  }

  private synchronized @Nullable CompletableFuture<T> takeNext() {
    CompletableFuture<T> taken = next;
    next = null;
    isRunning = taken != null;
    return taken;
  }
}
