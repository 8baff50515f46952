package dev.troupe.topics.owner;

import dev.troupe.topics.TopicUnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * Bounds the messages that were read from a disk or an owner, and wait for a worker. Thread-safe.
 */
public final class ReadBudget {
  private final Executor workers;
  private final long mostBytes;
  private final AtomicLong waiting = new AtomicLong();

  /** The last that is let in may pass the bound, so that a message of any size can be read. */
  public ReadBudget(Executor workers, long mostBytes) {
    this.workers = workers;
    this.mostBytes = mostBytes;
  }

  /**
   * Passes on what is read, or fails if too much waits. Either way the result completes on a
   * worker.
   */
  public <T> CompletableFuture<T> onAWorker(CompletableFuture<T> read, ToLongFunction<T> bytesOf) {
    return read.thenApply(
            found -> {
              long bytes = bytesOf.applyAsLong(found);
              if (waiting.getAndAdd(bytes) >= mostBytes) {
                waiting.addAndGet(-bytes);
                throw new TopicUnavailableException(
                    "This node is reading too many earlier messages; try again");
              }
              return found;
            })
        .whenCompleteAsync(
            (found, failure) ->
                waiting.addAndGet(failure == null ? -bytesOf.applyAsLong(found) : 0),
            workers);
  }
}
