package dev.troupe.tidewire.conversation;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/**
 * Bounds what a node's open reads of one kind of list cost together. Those who take most are
 * refused first: a user who has a list open already, and then large lists. Thread-safe.
 */
public final class ListBudget {
  private final int most;
  private final Map<String, Integer> byUser = new HashMap<>();
  private int taken;

  /** In any unit of cost. */
  public ListBudget(int most) {
    this.most = most;
  }

  /** Makes a read, or fails with a {@link RejectedExecutionException}. */
  public <T> CompletableFuture<T> read(String user, int cost, Supplier<CompletableFuture<T>> read) {
    if (!tryTake(user, cost)) {
      return CompletableFuture.failedFuture(
          new RejectedExecutionException("Too many lists are being made"));
    }
    return CompletableFuture.completedFuture(read)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> giveBack(user, cost));
  }

  synchronized boolean tryTake(String user, int cost) {
    int quarters = byUser.containsKey(user) ? 2 : cost > most / 16 ? 3 : 4;
    if (taken + cost > most / 4 * quarters) {
      return false;
    }
    taken += cost;
    byUser.merge(user, cost, Integer::sum);
    return true;
  }

  synchronized void giveBack(String user, int cost) {
    taken -= cost;
    byUser.computeIfPresent(user, (_, held) -> held == cost ? null : held - cost);
  }
}
