package dev.troupe.topics.log;

import dev.troupe.process.schedule.BriefLock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Passes the index that one topic has outgrown on to the next that needs its size. A new one would
 * have to be copied in the collector's next pause, and such copies were most of those pauses. All
 * spares together take under 5 MB. Thread-safe.
 */
final class SpareIndexes {
  private static final int MOST_OF_A_SIZE = 64;
  private static final int MOST_ROWS_OF_A_SIZE = 4096;
  private static final int SIZES_A_DOUBLING = 4;

  private final BriefLock lock = new BriefLock();
  private final Map<Integer, Deque<OffsetIndex>> byCapacity = new HashMap<>();

  /** One with up to a quarter more rows. It is of no use until it has been refilled. */
  OffsetIndex take(int rows) {
    int step = Math.max(1, Integer.highestOneBit(rows) / SIZES_A_DOUBLING);
    int capacity = Math.ceilDiv(rows, step) * step;
    lock.lock();
    try {
      if (byCapacity.get(capacity) instanceof Deque<OffsetIndex> spares && !spares.isEmpty()) {
        return spares.pop();
      }
    } finally {
      lock.unlock();
    }
    return new OffsetIndex(0, capacity);
  }

  /** For one that was {@linkplain #take taken}, and that nobody uses any more. */
  void giveBack(OffsetIndex index) {
    int most = Math.min(MOST_OF_A_SIZE, MOST_ROWS_OF_A_SIZE / index.capacity());
    lock.run(
        () -> {
          var spares = byCapacity.computeIfAbsent(index.capacity(), _ -> new ArrayDeque<>());
          if (spares.size() < most) {
            spares.push(index);
          }
        });
  }
}
