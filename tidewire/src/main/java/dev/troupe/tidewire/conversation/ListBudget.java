package dev.troupe.tidewire.conversation;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the reads that a node has open for lists of conversations. Those who take most are refused
 * first: a user who has a list open already, and then large lists. Thread-safe.
 */
final class ListBudget {
  /** This leaves most of a node's share of the disks to posts. */
  private static final int MOST_READS = 4096;

  private static final int LARGE = MOST_READS / 16;

  private final Map<String, Integer> byUser = new HashMap<>();
  private int taken;

  synchronized boolean tryTake(String user, int reads) {
    int quarters = byUser.containsKey(user) ? 2 : reads > LARGE ? 3 : 4;
    if (taken + reads > MOST_READS / 4 * quarters) {
      return false;
    }
    taken += reads;
    byUser.merge(user, reads, Integer::sum);
    return true;
  }

  synchronized void giveBack(String user, int reads) {
    taken -= reads;
    byUser.computeIfPresent(user, (_, held) -> held == reads ? null : held - reads);
  }
}
