package dev.troupe.topics.log;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that the keys of a node's topics may take. Keys that a move hands over count, but are
 * taken in any case. Those read back from disk have a budget of their own. Thread-safe.
 */
public final class KeyBudget {
  /** About a hundred keys. */
  private static final int SMALL_TABLE_BYTES = 4 << 10;

  private final long most;
  private final AtomicLong used = new AtomicLong();

  KeyBudget(long most) {
    this.most = most;
  }

  /** Counts so many more bytes, or fewer if that is negative. */
  public void add(long bytes) {
    used.addAndGet(bytes);
  }

  /** Whether a table may grow by half. */
  boolean letsGrow(int tableBytes) {
    return used.get() + tableBytes / 2 < limitFor(tableBytes);
  }

  /** Counts so many more bytes, if they fit. Their table then has {@code tableBytes}. */
  boolean tryTake(long bytes, long tableBytes) {
    long highest = limitFor(tableBytes) - bytes;
    return used.getAndUpdate(it -> it <= highest ? it + bytes : it) <= highest;
  }

  /** The last quarter is kept for the quiet topics. */
  private long limitFor(long tableBytes) {
    return tableBytes <= SMALL_TABLE_BYTES ? most : most / 4 * 3;
  }
}
