package dev.troupe.topics.owner;

import dev.troupe.process.Pid;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.DeliveryEngine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the calls of one exporter, in a process of their own, and interrupts one that keeps others
 * waiting for too long. Not thread-safe.
 *
 * <p>Invariant: a call begins only when the one before has returned, also if that was interrupted.
 * Each interruption doubles the patience, so an exporter that is only slow gets through.
 */
final class ExportCalls {
  static final Duration LEAST_PATIENCE = Duration.ofSeconds(30);

  private static final long BETWEEN_LOOKS = Duration.ofSeconds(1).toNanos();
  private static final int MOST_DOUBLINGS = 16;

  interface Work {
    void run() throws Exception;
  }

  /** A call was interrupted. It has failed even if it then returned, since it may have given up. */
  static final class Overdue extends TimeoutException {
    private static final long serialVersionUID = 1;

    final Duration took;

    Overdue(Duration took) {
      super("The exporter was interrupted after " + took.toSeconds() + " s");
      this.took = took;
    }
  }

  private final DeliveryEngine engine;

  /** Twice what the last call took that has succeeded or was interrupted. */
  private long learnt;

  /** It lasts until it is killed, so that what the exporter sends keeps its order. */
  private @Nullable Pid<Boolean> process;

  private volatile Runnable next = () -> {};

  ExportCalls(DeliveryEngine engine) {
    this.engine = engine;
  }

  /**
   * Blocks until the call has returned. Gives what it has thrown, or null.
   *
   * @param interruptions how often this work was overdue before
   */
  @Nullable Throwable make(Work work, int interruptions, BooleanSupplier doOthersWait) {
    var began = new CompletableFuture<Long>();
    var ended = new CompletableFuture<@Nullable Throwable>();
    next = () -> run(work, began, ended);
    Pid<Boolean> caller = caller();
    caller.send(true);
    long patience =
        Math.max(learnt, LEAST_PATIENCE.toNanos() << Math.min(interruptions, MOST_DOUBLINGS));
    boolean isOverdue = false;
    var waiter = new AtomicReference<>(new Wait());
    var _ = ended.thenRun(() -> waiter.get().open());
    for (; !ended.isDone(); waiter.set(new Wait())) {
      if (!isOverdue && since(began) >= patience && doOthersWait.getAsBoolean()) {
        isOverdue = true;
        learnt = 2 * patience;
        engine.kill(caller);
      }
      engine.await(waiter.get(), BETWEEN_LOOKS);
    }
    next = () -> {};
    if (isOverdue) {
      process = null;
      return new Overdue(Duration.ofNanos(patience));
    }
    Throwable failure = ended.resultNow();
    learnt = failure == null ? 2 * since(began) : learnt;
    return failure;
  }

  private Pid<Boolean> caller() {
    if (process == null || !engine.isAlive(process)) {
      process = engine.spawn((_, _) -> next.run());
    }
    return process;
  }

  private void run(
      Work work, CompletableFuture<Long> began, CompletableFuture<@Nullable Throwable> ended) {
    began.complete(engine.nanoTime());
    try {
      work.run();
      ended.complete(null);
    } catch (Throwable failure) {
      ended.complete(failure);
    }
  }

  private long since(CompletableFuture<Long> began) {
    return began.isDone() ? engine.nanoTime() - began.resultNow() : 0;
  }
}
