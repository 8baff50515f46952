package dev.troupe.process.message;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Distinct keys in the order in which they were given, found by their {@link ContentHash}. */
final class KeyIndex {
  private static final int FREE = 0;

  private final Object[] keys;

  /** Open addressing. A slot has the key's hash in its high half, and its position plus one. */
  private final long[] slots;

  /** Takes over the array. Of equal keys, only the first is kept. */
  KeyIndex(Object[] given) {
    slots = new long[given.length + given.length / 2 + 1];
    int count = 0;
    for (Object key : given) {
      long hash = ContentHash.of(key) >>> Integer.SIZE;
      int slot = slotOf(key, hash, given);
      if (slots[slot] == FREE) {
        given[count++] = key;
        slots[slot] = hash << Integer.SIZE | count;
      }
    }
    keys = count == given.length ? given : Arrays.copyOf(given, count);
  }

  int size() {
    return keys.length;
  }

  Object key(int position) {
    return keys[position];
  }

  /** Where a key is, or -1. */
  int positionOf(@Nullable Object key) {
    return key == null
        ? -1
        : (int) slots[slotOf(key, ContentHash.of(key) >>> Integer.SIZE, keys)] - 1;
  }

  /** The slot that has the key, or else the free one where it belongs. */
  private int slotOf(Object key, long hash, Object[] among) {
    int slot = (int) (hash * slots.length >>> Integer.SIZE);
    while (slots[slot] != FREE
        && !(slots[slot] >>> Integer.SIZE == hash && key.equals(among[(int) slots[slot] - 1]))) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }
}
