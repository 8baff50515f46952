package dev.troupe.node.inspect;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out up to when the application's confirmed writes have all reached the stores that keep
 * them. Copies of the nodes' folders are taken at different times, so they could miss a write that
 * moves from one store to another meanwhile. One check runs at a time. Thread-safe.
 */
public final class BackupCheck {
  /** A check that takes longer goes on, and is not waited for. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private record Check(long began, CompletableFuture<?> ended) {}

  private final List<Supplier<? extends CompletableFuture<?>>> tasks = new CopyOnWriteArrayList<>();
  private final LongSupplier clock;
  private @Nullable Check check;

  /** When the last check began that has succeeded. */
  private volatile @Nullable Long settledAt;

  /** The clock gives nanoseconds. */
  public BackupCheck(LongSupplier clock) {
    this.clock = clock;
  }

  /** It is a part of each check from now on. */
  public void add(Supplier<? extends CompletableFuture<?>> task) {
    tasks.add(task);
  }

  /**
   * How long before this call a write may have been confirmed that is still on its way. It is 0 if
   * none is, and {@link Long#MAX_VALUE} if there is no telling. It blocks for a few seconds at
   * most.
   */
  public long unsettledMillis() {
    long asked = clock.getAsLong();
    if (awaitCheck() && millisBefore(asked) > 0) {
      var _ = awaitCheck(); // That one was begun for an earlier caller.
    }
    return millisBefore(asked);
  }

  private long millisBefore(long asked) {
    return settledAt instanceof Long at
        ? Math.max(0, Math.ceilDiv(asked - at, TimeUnit.MILLISECONDS.toNanos(1)))
        : Long.MAX_VALUE;
  }

  /** Returns whether it has ended. */
  private boolean awaitCheck() {
    Check open = openCheck();
    long left = open.began() + PATIENCE.toNanos() - clock.getAsLong();
    return open.ended()
        .handle((_, _) -> true)
        .completeOnTimeout(false, left, TimeUnit.NANOSECONDS)
        .join();
  }

  private synchronized Check openCheck() {
    if (check == null || check.ended().isDone()) {
      long began = clock.getAsLong();
      CompletableFuture<?>[] all =
          tasks.stream()
              .map(task -> CompletableFuture.completedFuture(task).thenCompose(BackupCheck::run))
              .toArray(CompletableFuture<?>[]::new);
      check = new Check(began, CompletableFuture.allOf(all).thenRun(() -> settledAt = began));
    }
    return check;
  }

  private static CompletableFuture<Boolean> run(Supplier<? extends CompletableFuture<?>> task) {
    return task.get().thenApply(_ -> true);
  }
}
