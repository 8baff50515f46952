package dev.troupe.log.runtime;

import dev.troupe.process.spi.StagedResult;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The future of a write that begins when the running handler returns. A handler that joins it, or
 * one of its stages, has the write begun at once.
 */
public final class StagedFuture<T> extends CompletableFuture<T> implements StagedResult {
  private final Runnable writeNow;
  private final Queue<StagedFuture<?>> stages = new ConcurrentLinkedQueue<>();

  private StagedFuture(Runnable writeNow) {
    this.writeNow = writeNow;
  }

  /** One for the running handler. {@code writeNow} is called by whoever joins it. */
  public static <T> CompletableFuture<T> of(Runnable writeNow) {
    var future = new StagedFuture<T>(writeNow);
    StagedResult.watch(future);
    return future;
  }

  @Override
  public boolean isCombined() {
    return getNumberOfDependents() > stages.size()
        || stages.stream().anyMatch(StagedFuture::isCombined);
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    var stage = new StagedFuture<U>(writeNow);
    if (!isDone()) {
      stages.add(stage);
    }
    return stage;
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
