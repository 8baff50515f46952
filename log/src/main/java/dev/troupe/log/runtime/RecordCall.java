package dev.troupe.log.runtime;

import dev.troupe.log.RecordStore;
import dev.troupe.log.holder.RecordRound;
import dev.troupe.log.wire.Head;
import dev.troupe.process.WorkClass;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One call of a record store. Its result is made, and its stages run, off the protocol's thread.
 */
final class RecordCall<T> implements RecordRound.Asker {
  /** Makes the result of {@link RecordRound.Asker#onAgreed}. */
  interface Result<T> {
    T of(Head head, long era, int copies);
  }

  private final LogContext logContext;
  private final Semaphore places;
  private final Result<T> ifAgreed;
  private final Supplier<T> ifContested;
  private final WorkClass workClass = WorkClass.current();
  private final CompletableFuture<T> future;

  /** It takes one of the {@code places} until the protocol has let go of it. */
  RecordCall(LogContext logContext, Semaphore places, Result<T> ifAgreed, Supplier<T> ifContested) {
    this.logContext = logContext;
    this.places = places;
    this.ifAgreed = ifAgreed;
    this.ifContested = ifContested;
    future = logContext.newFuture();
  }

  CompletableFuture<T> start(Function<RecordRound.Asker, RecordRound> round) {
    if (places.tryAcquire()) {
      logContext.post(round.apply(this)::enqueue);
    } else {
      future.completeExceptionally(
          new RejectedExecutionException(
              "This node has %d such calls of records open. Try again later"
                  .formatted(RecordStore.MAX_OPEN)));
    }
    return future;
  }

  @Override
  public boolean isWaiting() {
    return !future.isDone();
  }

  @Override
  public void onAgreed(Head head, long era, int copies) {
    end(() -> complete(() -> ifAgreed.of(head, era, copies)));
  }

  @Override
  public void onContested() {
    end(() -> complete(ifContested));
  }

  @Override
  public void onGivenUp(String why) {
    end(
        () ->
            future.completeExceptionally(
                new TimeoutException("The record is out of reach: " + why)));
  }

  private void end(Runnable answer) {
    places.release();
    if (isWaiting()) {
      logContext.engine.execute(workClass, answer);
    }
  }

  private void complete(Supplier<T> result) {
    try {
      future.complete(result.get());
    } catch (RuntimeException failure) {
      future.completeExceptionally(failure);
    }
  }
}
