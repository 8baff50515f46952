package dev.troupe.log.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The future of a write that begins when the running handler returns. A handler that joins it, or
 * one of its stages, has the write begun at once.
 */
public final class StagedFuture<T> extends CompletableFuture<T> {
  private final Runnable writeNow;

  /** {@code writeNow} is called by whoever joins it. */
  public StagedFuture(Runnable writeNow) {
    this.writeNow = writeNow;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new StagedFuture<>(writeNow);
  }

  @Override
  public T join() {
    beforeWaiting();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    beforeWaiting();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    beforeWaiting();
    return super.get(timeout, unit);
  }

  private void beforeWaiting() {
    if (!isDone()) {
      writeNow.run();
    }
  }
}
