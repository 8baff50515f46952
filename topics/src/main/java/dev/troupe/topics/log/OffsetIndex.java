package dev.troupe.topics.log;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For a run of consecutive offsets: where each message is stored, its length, the hash of its key,
 * and when it expires. It has a fixed capacity. A topic with a steady rate keeps its arrays, since
 * the collector would have to copy each new one in a pause.
 */
final class OffsetIndex {
  /** The hash of a message that has no key. */
  static final long NO_KEY = 0;

  private static final int HANDLE = 0;
  private static final int KEY = 1;
  private static final int EXPIRY = 2;
  private static final int LENGTH = 3;
  private static final int COLUMNS = 4;

  /** So few keys are quicker to scan than to hash. */
  private static final int FEW = 16;

  /** The bits of a cell of {@link #byKey} that name its row. A topic has far fewer rows. */
  private static final int ROW_BITS = (1 << 20) - 1;

  private long first;
  private final int capacity;
  private final long[] rows;

  /**
   * A hash table with open addressing. Each cell is empty, or the number of a row plus one. Its
   * other bits are those of the key, so a search for a new key hardly ever has to read a row.
   */
  private int @Nullable [] byKey;

  private int count;

  /** With room for {@code capacity} offsets from {@code first} on. */
  OffsetIndex(long first, int capacity) {
    assert capacity <= ROW_BITS : "a cell can name every row";
    this.first = first;
    this.capacity = capacity;
    rows = new long[capacity * COLUMNS];
  }

  int capacity() {
    return capacity;
  }

  boolean isFull() {
    return count == capacity;
  }

  void add(long handle, int length, long key, long expiresAt) {
    int row = count++;
    rows[row * COLUMNS + HANDLE] = handle;
    rows[row * COLUMNS + LENGTH] = length;
    rows[row * COLUMNS + KEY] = key;
    rows[row * COLUMNS + EXPIRY] = expiresAt;
    enter(key, row);
  }

  /** Takes the rows that {@code source}, which may be this index, has from an offset on. */
  void refill(OffsetIndex source, long offset) {
    int dropped = (int) Math.clamp(offset - source.first, 0L, source.count);
    count = source.count - dropped;
    first = offset;
    System.arraycopy(source.rows, dropped * COLUMNS, rows, 0, count * COLUMNS);
    if (byKey != null) {
      Arrays.fill(byKey, 0);
    }
    for (int row = 0; row < count; row++) {
      enter(rows[row * COLUMNS + KEY], row);
    }
  }

  /** The highest offset that has this key, or 0 if none has. */
  long find(long key) {
    if (count < capacity) {
      rows[count * COLUMNS + KEY] = key; // An add is likely, and its cache misses overlap these.
    }
    int rowPlusOne = count;
    if (byKey != null) {
      rowPlusOne = byKey[cellOf(key, byKey)] & ROW_BITS;
    } else if (capacity > FEW) {
      return 0;
    }
    while (rowPlusOne > 0 && rows[(rowPlusOne - 1) * COLUMNS + KEY] != key) {
      rowPlusOne--;
    }
    return rowPlusOne == 0 ? 0 : first + rowPlusOne - 1;
  }

  long handle(long offset) {
    return rows[cell(offset, HANDLE)];
  }

  int length(long offset) {
    return (int) rows[cell(offset, LENGTH)];
  }

  long key(long offset) {
    return rows[cell(offset, KEY)];
  }

  long expiresAt(long offset) {
    return rows[cell(offset, EXPIRY)];
  }

  private void enter(long key, int row) {
    if (key != NO_KEY && capacity > FEW) {
      if (byKey == null) {
        byKey = new int[cells()];
      }
      byKey[cellOf(key, byKey)] = ((int) key & ~ROW_BITS) | (row + 1);
    }
  }

  private int cell(long offset, int column) {
    return (int) Objects.checkIndex(offset - first, count) * COLUMNS + column;
  }

  /** The cell that has this key, or the empty one where it belongs. */
  private int cellOf(long key, int[] table) {
    int mask = cells() - 1; // The array's length would be a cache miss before that of the cell.
    int cell = (int) (key >>> Integer.SIZE) & mask;
    while (table[cell] != 0 && !holds(table[cell], key)) {
      cell = (cell + 1) & mask;
    }
    return cell;
  }

  private int cells() {
    return Integer.highestOneBit(capacity * 3);
  }

  private boolean holds(int cell, long key) {
    return ((cell ^ (int) key) & ~ROW_BITS) == 0
        && rows[((cell & ROW_BITS) - 1) * COLUMNS + KEY] == key;
  }
}
