package dev.troupe.topics.log;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that the keys of a node's topics may take. Keys that a move hands over count, but are
 * taken in any case. Those read back from disk have a budget of their own. Thread-safe.
 *
 * <p>A table may grow only to three times the room that it leaves, so the largest is refused first,
 * and the others still have room then. The last eighth is kept for the quiet topics.
 */
public final class KeyBudget {
  /** About two hundred keys. */
  private static final int SMALL_TABLE_BYTES = 6 << 10;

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
    return allows(used.get() + tableBytes / 2, tableBytes + tableBytes / 2);
  }

  /** Counts so many more bytes, if they fit. Their table then has {@code tableBytes}. */
  boolean tryTake(long bytes, long tableBytes) {
    long before = used.getAndUpdate(it -> allows(it + bytes, tableBytes) ? it + bytes : it);
    return allows(before + bytes, tableBytes);
  }

  private boolean allows(long inAll, long tableBytes) {
    return tableBytes <= SMALL_TABLE_BYTES
        ? inAll < most
        : tableBytes <= 3 * (most / 8 * 7 - inAll);
  }
}
