package dev.troupe.tidewire.chat.room;

import java.util.HashMap;
import java.util.Map;

/**
 * A budget that refuses its largest takers first. Thread-safe.
 *
 * <p>Invariant: nobody gets more once it has as much as is still free. So one user can take half,
 * and a newcomer finds room beside all but as many takers as the budget has places.
 */
public final class FairShares {
  private final Map<String, Integer> taken = new HashMap<>();
  private int free;

  public FairShares(int total) {
    free = total;
  }

  /** If it returns true, {@link #release} must follow. */
  public synchronized boolean tryTake(String user, int amount) {
    if (amount > free || taken.getOrDefault(user, 0) >= free) {
      return false;
    }
    free -= amount;
    taken.merge(user, amount, Integer::sum);
    return true;
  }

  public synchronized void release(String user, int amount) {
    free += amount;
    taken.computeIfPresent(user, (_, before) -> before == amount ? null : before - amount);
  }
}
