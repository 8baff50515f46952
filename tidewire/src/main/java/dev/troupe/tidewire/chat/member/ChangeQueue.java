package dev.troupe.tidewire.chat.member;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the joins and leaves that a node has with the clerks. A crowd that began all at once would
 * miss its deadline together, and try again. Thread-safe.
 */
public final class ChangeQueue {
  /** A join or a leave is answered within this time. */
  public static final Duration ANSWER_WITHIN = Duration.ofSeconds(3);

  /** That leaves a change half of its time. */
  private static final long LONGEST_WAIT = ANSWER_WITHIN.toNanos() / 2;

  private static final long BETWEEN_ANNOUNCEMENTS = Duration.ofMillis(1).toNanos();

  private record Waiter(
      CompletableFuture<Boolean> turn, CompletableFuture<Boolean> over, long since) {}

  private final LongSupplier clock;
  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private int free;
  private long announcedAt;

  public ChangeQueue(int places, LongSupplier clock) {
    this.clock = clock;
    free = places;
    announcedAt = clock.getAsLong() - BETWEEN_ANNOUNCEMENTS;
  }

  /** Whether a change may be announced to its clerk before its turn. Most of a crowd's may not. */
  public synchronized boolean mayAnnounce() {
    long now = clock.getAsLong();
    boolean may = waiting.isEmpty() && now - announcedAt >= BETWEEN_ANNOUNCEMENTS;
    announcedAt = may ? now : announcedAt;
    return may;
  }

  /**
   * Completes with true at the change's turn, or with false if that would be too late.
   *
   * @param over frees the place. That also happens in time by itself, since a session may be killed
   */
  public CompletableFuture<Boolean> enter(CompletableFuture<Boolean> over) {
    var waiter = new Waiter(new CompletableFuture<>(), over, clock.getAsLong());
    synchronized (this) {
      if (free == 0) {
        waiting.add(waiter);
        return waiter.turn();
      }
      free--;
    }
    begin(waiter);
    return waiter.turn();
  }

  private void begin(Waiter waiter) {
    waiter.turn().complete(true);
    var _ =
        waiter
            .over()
            .copy()
            .completeOnTimeout(true, ANSWER_WITHIN.toMillis(), TimeUnit.MILLISECONDS)
            .thenRun(this::passOn);
  }

  private void passOn() {
    while (next() instanceof Waiter waiter) {
      if (clock.getAsLong() - waiter.since() < LONGEST_WAIT && !waiter.over().isDone()) {
        begin(waiter);
        return;
      }
      waiter.turn().complete(false);
    }
  }

  private synchronized @Nullable Waiter next() {
    free += waiting.isEmpty() ? 1 : 0;
    return waiting.poll();
  }
}
