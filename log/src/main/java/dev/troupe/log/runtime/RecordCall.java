package dev.troupe.log.runtime;

import dev.troupe.log.RecordStore;
import dev.troupe.log.holder.RecordLine;
import dev.troupe.log.holder.RecordRound;
import dev.troupe.log.time.LogTiming;
import dev.troupe.log.wire.Head;
import dev.troupe.process.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * One round of a record store, and the callers that wait for it. Its result is made once, and its
 * stages run, off the protocol's thread.
 */
final class RecordCall<T> implements RecordRound.Asker {
  /** Makes the result of {@link RecordRound.Asker#onAgreed}. */
  interface Result<T> {
    T of(Head head, long era, int copies);
  }

  private record Caller<T>(CompletableFuture<T> future, long since) {}

  private final LogContext logContext;
  private final Semaphore places;
  private final Result<T> ifAgreed;
  private final Supplier<T> ifContested;
  private final IntConsumer onEnded;
  private final WorkClass workClass = WorkClass.current();

  /** Once it is closed, only the protocol's thread uses it. */
  private List<Caller<T>> callers = new ArrayList<>(1);

  private boolean isClosed;

  /**
   * Each caller takes one of the {@code places} until the protocol has let go of it.
   *
   * @param onEnded is then told the size of the record, or 0 if that is not known
   */
  RecordCall(
      LogContext logContext,
      Semaphore places,
      Result<T> ifAgreed,
      Supplier<T> ifContested,
      IntConsumer onEnded) {
    this.logContext = logContext;
    this.places = places;
    this.ifAgreed = ifAgreed;
    this.ifContested = ifContested;
    this.onEnded = onEnded;
  }

  /** What a caller gets that has found no place. */
  static <T> CompletableFuture<T> tooMany() {
    return CompletableFuture.failedFuture(
        new RejectedExecutionException(
            "This node has %d such calls of records open. Try again later"
                .formatted(RecordStore.MAX_OPEN)));
  }

  /** Takes a caller that has its place, unless a seat may have been asked already. */
  synchronized boolean join(CompletableFuture<T> future) {
    return !isClosed && callers.add(new Caller<>(future, logContext.engine.nanoTime()));
  }

  @Override
  public synchronized boolean isWaiting() {
    for (Caller<T> caller : callers) {
      if (!caller.future().isDone()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public synchronized void onTurn() {
    isClosed = true;
    long now = logContext.engine.nanoTime();
    int overdue = 0;
    while (overdue < callers.size()
        && now - callers.get(overdue).since() >= LogTiming.READ.toNanos()) {
      overdue++;
    }
    if (overdue > 0) {
      List<Caller<T>> late = callers.subList(0, overdue);
      fail(List.copyOf(late), "its turn has not come in time");
      late.clear();
      places.release(overdue);
    }
  }

  @Override
  public void onAgreed(Head head, long era, int copies, RecordLine.Credit credit) {
    answer(
        end(head.state().length()),
        () -> ifAgreed.of(head, era, copies),
        () -> credit.giveBack(logContext::post));
  }

  @Override
  public void onContested() {
    answer(end(0), ifContested, () -> {});
  }

  @Override
  public void onGivenUp(String why) {
    fail(end(0), why);
  }

  /** A seat that is slow keeps the round, which must not keep the callers and their results. */
  private List<Caller<T>> end(int recordBytes) {
    List<Caller<T>> all;
    synchronized (this) {
      isClosed = true;
      all = callers;
      callers = List.of();
    }
    places.release(all.size());
    onEnded.accept(recordBytes);
    all.removeIf(it -> it.future().isDone());
    return all;
  }

  private void fail(List<Caller<T>> some, String why) {
    var failure = new TimeoutException("The record is out of reach: " + why);
    some.forEach(it -> onAWorker(() -> it.future().completeExceptionally(failure)));
  }

  /** A caller's stages may block, so each has a task of its own, and runs them after its count. */
  private void answer(List<Caller<T>> all, Supplier<T> result, Runnable onTaken) {
    if (all.isEmpty()) {
      onTaken.run();
      return;
    }
    onAWorker(
        () -> {
          Consumer<CompletableFuture<T>> outcome = outcomeOf(result);
          var left = new AtomicInteger(all.size());
          Consumer<Caller<T>> tell =
              caller -> {
                if (left.decrementAndGet() == 0) {
                  onTaken.run();
                }
                outcome.accept(caller.future());
              };
          all.subList(1, all.size()).forEach(it -> onAWorker(() -> tell.accept(it)));
          tell.accept(all.getFirst());
        });
  }

  private Consumer<CompletableFuture<T>> outcomeOf(Supplier<T> result) {
    try {
      T value = result.get();
      return future -> future.complete(value);
    } catch (RuntimeException | StackOverflowError | LinkageError failure) {
      return future -> future.completeExceptionally(failure);
    }
  }

  private void onAWorker(Runnable task) {
    logContext.engine.execute(workClass, task);
  }
}
