package dev.troupe.process.index;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map whose values know their own keys. It takes about 16 bytes for each, where a {@link HashMap}
 * takes 30 to 50. A value's key must not change while it is here.
 *
 * <p>Clients choose keys, and can make their hashes collide. So no search goes far: what finds no
 * room near its home goes into a {@link HashMap}, which survives that if keys are {@link
 * Comparable}.
 */
public final class Index<K, V> {
  private static final int LEAST_SLOTS = 4;

  /** How far a value may lie from its home. By chance, hardly any would lie further. */
  private static final int REACH = 64;

  private static final int NO_ROOM = -1;

  private final Function<V, K> keyOf;

  /** Open addressing with linear probing, at most two thirds full. */
  private @Nullable Object[] slots = new Object[LEAST_SLOTS];

  /** Of the keys in those slots, so that neither a search nor a resize looks at other values. */
  private int[] hashes = new int[LEAST_SLOTS];

  private final Map<K, V> crowdedOut = new HashMap<>();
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
    V value = valueAt(find(key, key.hashCode()));
    return value != null || crowdedOut.isEmpty() ? value : crowdedOut.get(key);
  }

  /** Adds a value, in place of any with the same key. */
  public void put(V value) {
    K key = keyOf.apply(value);
    int hash = key.hashCode();
    int slot = find(key, hash);
    if (valueAt(slot) != null) {
      slots[slot] = value;
    } else if (crowdedOut.isEmpty() || crowdedOut.replace(key, value) == null) {
      place(value, hash, slot);
      if (++size * 3L > slots.length * 2L) {
        resize(slots.length * 2);
      }
    }
  }

  /** Takes out the value with this key, if any. */
  public @Nullable V remove(K key) {
    int slot = find(key, key.hashCode());
    V removed = valueAt(slot);
    if (removed != null) {
      closeGap(slot);
    } else if (!crowdedOut.isEmpty()) {
      removed = crowdedOut.remove(key);
    }
    if (removed != null && --size < slots.length / 8) {
      resize(slots.length / 2);
    }
    return removed;
  }

  /** The values. The index must not change until the stream has ended. */
  public Stream<V> values() {
    return Stream.concat(
        Arrays.stream(slots).map(this::cast).filter(Objects::nonNull),
        crowdedOut.values().stream());
  }

  /** The slot of the key's value, or else the free one in which it would go, or else NO_ROOM. */
  private int find(K key, int hash) {
    int slot = home(hash);
    for (int tried = 0; tried < REACH; tried++, slot = next(slot)) {
      V value = valueAt(slot);
      if (value == null || (hashes[slot] == hash && key.equals(keyOf.apply(value)))) {
        return slot;
      }
    }
    return NO_ROOM;
  }

  /** As {@link #find}, for a key that is not here, so that no other need be looked at. */
  private int findRoom(int hash) {
    int slot = home(hash);
    for (int tried = 0; tried < REACH; tried++, slot = next(slot)) {
      if (slots[slot] == null) {
        return slot;
      }
    }
    return NO_ROOM;
  }

  private void place(V value, int hash, int slot) {
    if (slot == NO_ROOM) {
      crowdedOut.put(keyOf.apply(value), value);
    } else {
      slots[slot] = value;
      hashes[slot] = hash;
    }
  }

  /** Moves up each value that the gap would part from its home. */
  private void closeGap(int emptied) {
    int gap = emptied;
    V value;
    for (int slot = next(gap);
        distance(gap, slot) < REACH && (value = valueAt(slot)) != null;
        slot = next(slot)) {
      if (distance(home(hashes[slot]), slot) >= distance(gap, slot)) {
        slots[gap] = value;
        hashes[gap] = hashes[slot];
        gap = slot;
      }
    }
    slots[gap] = null;
  }

  private void resize(int length) {
    @Nullable Object[] old = slots;
    int[] oldHashes = hashes;
    var next = new Object[length]; // Both are made first, since the heap may be full.
    hashes = new int[length];
    slots = next;
    for (int slot = 0; slot < old.length; slot++) {
      V value = cast(old[slot]);
      if (value != null) {
        place(value, oldHashes[slot], findRoom(oldHashes[slot]));
      }
    }
  }

  /**
   * The length goes into the hash, so that one index's order is no bad order to fill another in.
   */
  private int home(int ofKey) {
    long hash = (ofKey + (long) slots.length) * 0x9e3779b97f4a7c15L;
    return (int) ((hash ^ (hash >>> 29)) * 0xbf58476d1ce4e5b9L >>> 32) & (slots.length - 1);
  }

  private int next(int slot) {
    return (slot + 1) & (slots.length - 1);
  }

  private int distance(int from, int to) {
    return (to - from) & (slots.length - 1);
  }

  private @Nullable V valueAt(int slot) {
    return slot == NO_ROOM ? null : cast(slots[slot]);
  }

  @SuppressWarnings("unchecked") // Only values are put into slots.
  private @Nullable V cast(@Nullable Object value) {
    return (V) value;
  }
}
