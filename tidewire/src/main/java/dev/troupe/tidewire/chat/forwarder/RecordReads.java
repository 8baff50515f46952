package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.process.WorkClass;
import dev.troupe.tidewire.stays.Stays;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the forwarders' reads their turns. A crowd's would otherwise use up their deadlines in the
 * log's line and be tried again, and the clerks' writes would wait behind them. Here they have no
 * deadline, and live work goes first. Thread-safe.
 */
final class RecordReads {
  /** Twice what the log sends at once, so that it never runs dry. */
  static final int AT_ONCE = 16_384;

  private record Waiter(String user, WorkClass urgency, CompletableFuture<Forwarders.Copy> copy) {}

  private final Function<String, CompletableFuture<Stays>> records;
  private final LongSupplier clock;

  /** Each forwarder has one in either at most, apart from those that it has cancelled. */
  private final Queue<Waiter> live = new ArrayDeque<>();

  private final Queue<Waiter> recovering = new ArrayDeque<>();
  private int open;
  private boolean isBeginning;

  RecordReads(Function<String, CompletableFuture<Stays>> records, LongSupplier clock) {
    this.records = records;
    this.clock = clock;
  }

  /** Cancelling it ends the read, or gives up its turn. */
  CompletableFuture<Forwarders.Copy> read(String user, WorkClass urgency) {
    return read(user, urgency, CompletableFuture.completedFuture(true));
  }

  /** The same, but it joins the line only once {@code first} has completed. */
  CompletableFuture<Forwarders.Copy> read(
      String user, WorkClass urgency, CompletableFuture<?> first) {
    var waiter = new Waiter(user, urgency, new CompletableFuture<>());
    var _ = first.thenRun(() -> enqueue(waiter));
    return waiter.copy();
  }

  private void enqueue(Waiter waiter) {
    synchronized (this) {
      (waiter.urgency() == WorkClass.RECOVERY ? recovering : live).add(waiter);
    }
    beginMore(0);
  }

  /** One thread at a time, so that reads which fail at once do not pile up on its stack. */
  private void beginMore(int ended) {
    synchronized (this) {
      open -= ended;
      if (isBeginning) {
        return;
      }
      isBeginning = true;
    }
    while (next() instanceof Waiter waiter) {
      waiter.urgency().run(() -> begin(waiter));
    }
  }

  private synchronized @Nullable Waiter next() {
    while (open < AT_ONCE && (live.isEmpty() ? recovering : live).poll() instanceof Waiter next) {
      if (!next.copy().isDone()) {
        open++;
        return next;
      }
    }
    isBeginning = false;
    return null;
  }

  private void begin(Waiter waiter) {
    long began = clock.getAsLong();
    CompletableFuture<Stays> read;
    try {
      read = records.apply(waiter.user());
    } catch (RuntimeException failure) {
      read = CompletableFuture.failedFuture(failure);
    }
    follow(read, waiter, began);
  }

  /** The feeds and replays that follow from a read keep its class of work. */
  private void follow(CompletableFuture<Stays> read, Waiter waiter, long began) {
    CompletableFuture<Forwarders.Copy> copy = waiter.copy();
    var _ = copy.whenComplete((_, _) -> read.cancel(false));
    var _ =
        read.whenComplete(
            (found, failure) -> {
              if (failure == null) {
                waiter.urgency().run(() -> copy.complete(new Forwarders.Copy(found, began)));
              } else {
                copy.completeExceptionally(failure);
              }
              beginMore(1);
            });
  }
}
