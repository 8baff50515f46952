package dev.troupe.tidewire.chat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the joins and leaves that a node has with their users. A crowd that began all at once
 * would miss its deadline together, and try again. Thread-safe.
 *
 * <p>A change is refused as soon as it is unlikely to get its turn in time. A crowd that was
 * refused only then would leave the node idle until it tries again.
 */
final class ChangeQueue {
  /** That leaves a change half of its time. */
  private static final long LONGEST_WAIT = Change.ANSWER_WITHIN.toNanos() / 2;

  private record Waiter(
      CompletableFuture<Boolean> turn, CompletableFuture<Boolean> over, long since) {}

  private final LongSupplier clock;
  private final Deque<Waiter> waiting = new ArrayDeque<>();
  private final int places;
  private int free;

  /** For how long a change usually has its place, in nanoseconds. */
  private long usualStay;

  ChangeQueue(int places, LongSupplier clock) {
    this.clock = clock;
    this.places = places;
    free = places;
  }

  /**
   * Completes with true at the change's turn, or with false if that would be too late.
   *
   * @param over frees the place. That also happens in time by itself, since a session may be killed
   */
  CompletableFuture<Boolean> enter(CompletableFuture<Boolean> over) {
    var waiter = new Waiter(new CompletableFuture<>(), over, clock.getAsLong());
    synchronized (this) {
      if (free == 0) {
        if (wouldBeLate(waiter, waiting.size())) {
          return CompletableFuture.completedFuture(false);
        }
        waiting.add(waiter);
        return waiter.turn();
      }
      free--;
    }
    begin(waiter);
    return waiter.turn();
  }

  private void begin(Waiter waiter) {
    long began = clock.getAsLong();
    waiter.turn().complete(true);
    var _ =
        waiter
            .over()
            .completeOnTimeout(true, Change.ANSWER_WITHIN.toMillis(), TimeUnit.MILLISECONDS)
            .thenRun(() -> passOn(clock.getAsLong() - began));
  }

  private void passOn(long stay) {
    synchronized (this) {
      usualStay += (stay - usualStay) / 16;
    }
    while (lastIfLate() instanceof Waiter waiter) {
      waiter.turn().complete(false);
    }
    while (next() instanceof Waiter waiter) {
      if (!wouldBeLate(waiter, 0) && !waiter.over().isDone()) {
        begin(waiter);
        return;
      }
      waiter.turn().complete(false);
    }
  }

  private synchronized boolean wouldBeLate(Waiter waiter, int ahead) {
    return clock.getAsLong() - waiter.since() + usualStay * ahead / places >= LONGEST_WAIT;
  }

  private synchronized @Nullable Waiter lastIfLate() {
    return waiting.peekLast() instanceof Waiter last && wouldBeLate(last, waiting.size() - 1)
        ? waiting.removeLast()
        : null;
  }

  private synchronized @Nullable Waiter next() {
    free += waiting.isEmpty() ? 1 : 0;
    return waiting.poll();
  }
}
