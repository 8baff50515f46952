package dev.troupe.tidewire.chat.closure;

import dev.troupe.tidewire.chat.ChatTiming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The users that this node has lately closed, and the writes that it has under way for any user.
 * All times are on this node's clock. Thread-safe.
 *
 * <p>Invariant: a write for a request from before a {@link #close} is either refused, or awaited by
 * that call.
 */
public final class Closures {
  private final LongSupplier clock;
  private final Map<String, Long> closedAt = new ConcurrentHashMap<>();

  /** By user. It guards the changes of {@link #closedAt} too. */
  private final Map<String, List<CompletableFuture<?>>> open = new HashMap<>();

  public Closures(LongSupplier clock) {
    this.clock = clock;
  }

  /** Whether the user has been closed since then, so that a request from that time is void. */
  public boolean isClosedSince(String user, long askedAt) {
    return closedAt.get(user) instanceof Long at && at - askedAt >= 0;
  }

  /**
   * Begins a write, unless its request is void.
   *
   * @param askedAt no later than the request came
   * @param write its result must end within seconds
   */
  public <T> CompletableFuture<T> write(
      String user, long askedAt, Supplier<CompletableFuture<T>> write) {
    var over = new CompletableFuture<Void>();
    synchronized (open) {
      if (isClosedSince(user, askedAt)) {
        return CompletableFuture.failedFuture(
            new CancellationException("The user is being erased"));
      }
      open.computeIfAbsent(user, _ -> new ArrayList<>(1)).add(over);
    }
    try {
      CompletableFuture<T> result = write.get();
      var _ = result.whenComplete((_, _) -> end(user, over));
      return result;
    } catch (RuntimeException notBegun) {
      end(user, over);
      throw notBegun;
    }
  }

  /** Voids the user's requests so far. The result completes once their writes have ended. */
  public CompletableFuture<Void> close(String user) {
    synchronized (open) {
      long now = clock.getAsLong();
      closedAt.values().removeIf(at -> now - at > ChatTiming.CLOSURE_KEPT.toNanos());
      closedAt.put(user, now);
      return CompletableFuture.allOf(
          open.getOrDefault(user, List.of()).toArray(CompletableFuture<?>[]::new));
    }
  }

  private void end(String user, CompletableFuture<Void> over) {
    synchronized (open) {
      open.computeIfPresent(user, (_, all) -> all.remove(over) && all.isEmpty() ? null : all);
    }
    over.complete(null);
  }
}
