package dev.troupe.state.repair;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntFunction;

/**
 * Tells up to what time all of a node's hints have reached their homes. While homes stall, some
 * hints are always on their way, so a backup could wait for ever for a moment without any.
 *
 * <p>Invariant: each home has confirmed all that this node held for it at {@link #homeAsOf}.
 */
final class HintAges {
  /** A confirmation of a stock before so many others proves nothing. */
  private static final int MOST_STOCKS = 32;

  private static final class Shard {
    /** It had no hints then. */
    final long emptyAt;

    /** When its recent hashes were last found. */
    final SequencedMap<Long, Long> foundAt = new LinkedHashMap<>();

    final Map<String, Long> confirmedAsOf = new HashMap<>();

    Shard(long emptyAt) {
      this.emptyAt = emptyAt;
    }
  }

  private final Map<Integer, Shard> shards = new HashMap<>();
  private long lastStockAt;

  /** What an earlier start has left is of any age. */
  HintAges(long longAgo) {
    lastStockAt = longAgo;
  }

  /** These are the hashes of the hints, by shard. They include all that was synced at that time. */
  void onStock(Map<Integer, Long> hashes, long at) {
    shards.keySet().retainAll(hashes.keySet());
    hashes.forEach(
        (number, hash) -> {
          Shard shard = shards.computeIfAbsent(number, _ -> new Shard(lastStockAt));
          shard.foundAt.putLast(hash, at);
          if (shard.foundAt.size() > MOST_STOCKS) {
            shard.foundAt.pollFirstEntry();
          }
        });
    lastStockAt = at;
  }

  void onCovered(int number, String home, long hash) {
    if (shards.get(number) instanceof Shard shard && shard.foundAt.get(hash) instanceof Long at) {
      shard.confirmedAsOf.merge(home, at, (one, other) -> one - other > 0 ? one : other);
    }
  }

  /** Homes may have changed, and what this node was a home of may be a hint now. */
  void reset(long longAgo) {
    shards.clear();
    lastStockAt = longAgo;
  }

  void distrust(String home) {
    shards.values().forEach(shard -> shard.confirmedAsOf.remove(home));
  }

  long homeAsOf(IntFunction<List<String>> homesOf) {
    long earliest = lastStockAt;
    for (var entry : shards.entrySet()) {
      Shard shard = entry.getValue();
      for (String home : homesOf.apply(entry.getKey())) {
        long asOf = shard.confirmedAsOf.getOrDefault(home, shard.emptyAt);
        earliest = asOf - earliest < 0 ? asOf : earliest;
      }
    }
    return earliest;
  }
}
