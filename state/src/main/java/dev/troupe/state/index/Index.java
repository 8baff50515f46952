package dev.troupe.state.index;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map whose values know their own keys. It takes about 8 bytes for each, where a {@link
 * java.util.HashMap} takes 30 to 50. A value's key must not change while it is here.
 */
public final class Index<K, V> {
  private static final int LEAST_SLOTS = 4;

  private final Function<V, K> keyOf;

  /** Open addressing with linear probing, at most two thirds full. */
  private @Nullable Object[] slots = new Object[LEAST_SLOTS];

  private int size;

  /** An empty one. */
  public Index(Function<V, K> keyOf) {
    this.keyOf = keyOf;
  }

  /** How many values there are. */
  public int size() {
    return size;
  }

  /** The value with this key, if any. */
  public @Nullable V get(K key) {
    return cast(slots[find(key)]);
  }

  /** Adds a value, in place of any with the same key. */
  public void put(V value) {
    int slot = find(keyOf.apply(value));
    size += slots[slot] == null ? 1 : 0;
    slots[slot] = value;
    if (size * 3L > slots.length * 2L) {
      resize(slots.length * 2);
    }
  }

  /** Takes out the value with this key, if any. */
  public @Nullable V remove(K key) {
    int slot = find(key);
    V removed = cast(slots[slot]);
    if (removed != null) {
      closeGap(slot);
      if (--size < slots.length / 8) {
        resize(slots.length / 2);
      }
    }
    return removed;
  }

  /** The values. The index must not change until the stream has ended. */
  public Stream<V> values() {
    return Arrays.stream(slots).map(this::cast).filter(Objects::nonNull);
  }

  /** The slot of the key's value, or else the free one in which it would go. */
  private int find(K key) {
    int slot = home(key);
    for (V value; (value = cast(slots[slot])) != null && !key.equals(keyOf.apply(value)); ) {
      slot = next(slot);
    }
    return slot;
  }

  /** Moves up each value that the gap would part from its home. */
  private void closeGap(int emptied) {
    int mask = slots.length - 1;
    int gap = emptied;
    V value;
    for (int slot = next(gap); (value = cast(slots[slot])) != null; slot = next(slot)) {
      if (((slot - home(keyOf.apply(value))) & mask) >= ((slot - gap) & mask)) {
        slots[gap] = value;
        gap = slot;
      }
    }
    slots[gap] = null;
  }

  private void resize(int length) {
    @Nullable Object[] old = slots;
    slots = new Object[length];
    for (Object each : old) {
      V value = cast(each);
      if (value != null) {
        int slot = home(keyOf.apply(value));
        while (slots[slot] != null) {
          slot = next(slot);
        }
        slots[slot] = value;
      }
    }
  }

  /**
   * The length goes into the hash, so that one index's order is no bad order to fill another in.
   */
  private int home(K key) {
    long hash = (key.hashCode() + (long) slots.length) * 0x9e3779b97f4a7c15L;
    return (int) ((hash ^ (hash >>> 29)) * 0xbf58476d1ce4e5b9L >>> 32) & (slots.length - 1);
  }

  private int next(int slot) {
    return (slot + 1) & (slots.length - 1);
  }

  @SuppressWarnings("unchecked") // Only values are put into slots.
  private @Nullable V cast(@Nullable Object value) {
    return (V) value;
  }
}
