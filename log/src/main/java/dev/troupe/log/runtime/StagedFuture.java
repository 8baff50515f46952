package dev.troupe.log.runtime;

import dev.troupe.process.spi.TaskEngine;
import dev.troupe.process.time.Alarm;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The future of a write that begins when the running handler returns. A handler that joins it, or
 * one of its stages, has the write begun at once.
 *
 * <p>A future that combines it with others, such as {@code allOf}, does not tell of a join. Writing
 * on a guess could commit half a handler, so a {@link Batch} ends such a wait with an error.
 */
public final class StagedFuture<T> extends CompletableFuture<T> {
  /** The futures of one write. Make it in the handler. */
  public static final class Batch {
    private static final long PATIENCE = Duration.ofSeconds(5).toNanos();

    private final TaskEngine engine;
    private final Runnable writeNow;
    private final Thread handler = Thread.currentThread();
    private final Queue<StagedFuture<?>> futures = new ConcurrentLinkedQueue<>();
    private volatile @Nullable Alarm alarm;
    private volatile boolean isClosed;

    /** {@code writeNow} is called by whoever joins one of its futures. */
    public Batch(TaskEngine engine, Runnable writeNow) {
      this.engine = engine;
      this.writeNow = writeNow;
    }

    /** A future for the caller to complete. */
    public <T> CompletableFuture<T> newFuture() {
      var future = new StagedFuture<T>(writeNow);
      futures.add(future);
      if (alarm == null) {
        lookLater();
      }
      return future;
    }

    /** The write has begun, or never will. */
    public void close() {
      isClosed = true;
      if (alarm instanceof Alarm set) {
        set.cancel();
      }
    }

    private void lookLater() {
      alarm = engine.clock().after(PATIENCE, () -> engine.execute(this::look));
    }

    private void look() {
      if (isClosed) {
        return;
      }
      if (LockSupport.getBlocker(handler) instanceof ForkJoinPool.ManagedBlocker) {
        var failure =
            new IllegalStateException(
                "This write begins only when its handler returns, but that waits for a combined future, such as allOf. Join the write's own future first");
        futures.stream()
            .filter(StagedFuture::isCombined)
            .forEach(future -> future.completeExceptionally(failure));
      }
      lookLater();
    }
  }

  private final Runnable writeNow;
  private final Queue<StagedFuture<?>> stages = new ConcurrentLinkedQueue<>();

  private StagedFuture(Runnable writeNow) {
    this.writeNow = writeNow;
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

  /** Whether anything but its own stages depends on it. */
  private boolean isCombined() {
    return getNumberOfDependents() > stages.size()
        || stages.stream().anyMatch(StagedFuture::isCombined);
  }
}
