package dev.troupe.state.memory;

import static dev.troupe.state.memory.Cells.NONE;

import java.util.function.IntPredicate;

/**
 * Finds the root of a key's rows: a hash table with open addressing, at most two thirds full. A
 * slot holds the key's hash beside the root, so a search reads no cell of any other key.
 */
final class RootIndex {
  private static final int LEAST_SLOTS = 4;
  private static final int READ_AHEAD = 128;

  private final RowCells rows;
  private long[] slots = new long[LEAST_SLOTS];
  private int size;

  /** It keeps the compiler from dropping the reads that only fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private int unused;

  RootIndex(RowCells rows) {
    this.rows = rows;
  }

  /** The slot of the key that the first {@code length} bytes spell, or the free one for it. */
  int find(byte[] bytes, int length, int hash) {
    int slot = home(hash);
    while (slots[slot] != 0
        && (hashIn(slots[slot]) != hash || !rows.startsWith(root(slot), bytes, length))) {
      slot = next(slot);
    }
    return slot;
  }

  /** The root in a slot, or {@link Cells#NONE} if it is free. */
  int root(int slot) {
    return (int) slots[slot];
  }

  /** Gives the key of a slot its root, or with {@link Cells#NONE} takes it out. Slots may move. */
  void setRoot(int slot, int hash, int root) {
    if (root == NONE) {
      closeGap(slot);
      if (--size < slots.length / 8 && slots.length > LEAST_SLOTS) {
        resize(slots.length / 2);
      }
      return;
    }
    boolean isNew = slots[slot] == 0;
    slots[slot] = (long) hash << Integer.SIZE | Integer.toUnsignedLong(root);
    if (isNew && ++size * 3L > slots.length * 2L) {
      resize(slots.length * 2);
    }
  }

  /** Visits the root of each key in no special order, until told "false". */
  void forEachRoot(IntPredicate visitor) {
    int[] roots = new int[Math.min(READ_AHEAD, size)];
    for (int slot = 0; slot < slots.length; ) {
      int count = 0;
      for (; slot < slots.length && count < READ_AHEAD; slot++) {
        if (slots[slot] != 0) {
          roots[count++] = root(slot);
        }
      }
      // These reads do not wait for each other, so their cache misses overlap.
      for (int i = 0; i < count; i++) {
        unused += rows.touch(roots[i]);
      }
      for (int i = 0; i < count; i++) {
        if (!visitor.test(roots[i])) {
          return;
        }
      }
    }
  }

  /** Moves up each key that the gap would part from its home. */
  private void closeGap(int emptied) {
    int gap = emptied;
    int mask = slots.length - 1;
    for (int slot = next(gap); slots[slot] != 0; slot = next(slot)) {
      if (((slot - home(hashIn(slots[slot]))) & mask) >= ((slot - gap) & mask)) {
        slots[gap] = slots[slot];
        gap = slot;
      }
    }
    slots[gap] = 0;
  }

  private void resize(int length) {
    long[] old = slots;
    slots = new long[length];
    for (long each : old) {
      if (each != 0) {
        int slot = home(hashIn(each));
        while (slots[slot] != 0) {
          slot = next(slot);
        }
        slots[slot] = each;
      }
    }
  }

  private int home(int hash) {
    return hash & (slots.length - 1);
  }

  private int next(int slot) {
    return (slot + 1) & (slots.length - 1);
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }
}
