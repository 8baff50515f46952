package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How many places lie in stretches of one shard's large values, so that a count reads only what has
 * changed since the last. It takes about 200 bytes for each thousand rows that have been counted.
 *
 * <p>Invariant: no two stretches overlap, and no row has come or gone in one since it was counted.
 */
final class CountedStretches {
  /** From one position of a key up to another, at which more of that scope may follow. */
  record Stretch(String key, Bytes scope, Bytes from, Bytes next, PlaceCount count) {
    byte[] start() {
      return Layout.row(key, from);
    }

    byte[] end() {
      return Layout.row(key, next);
    }

    private boolean isOf(String otherKey, Bytes otherScope) {
      return key.equals(otherKey) && scope.equals(otherScope);
    }
  }

  private final NavigableMap<byte[], Stretch> byStart = new TreeMap<>(Arrays::compareUnsigned);

  /** The one that begins just there. */
  @Nullable Stretch at(String key, Bytes scope, Bytes from) {
    return byStart.get(Layout.row(key, from)) instanceof Stretch it && it.isOf(key, scope)
        ? it
        : null;
  }

  /** The first that begins later. */
  @Nullable Stretch after(String key, Bytes scope, Bytes from) {
    Map.Entry<byte[], Stretch> next = byStart.higherEntry(Layout.row(key, from));
    return next != null && next.getValue().isOf(key, scope) ? next.getValue() : null;
  }

  void add(Stretch stretch) {
    onChanged(stretch.start());
    byStart.subMap(stretch.start(), stretch.end()).clear();
    byStart.put(stretch.start(), stretch);
  }

  /** A row with this entry has come or gone. */
  void onChanged(byte[] entry) {
    Map.Entry<byte[], Stretch> around = byStart.floorEntry(entry);
    if (around != null && Arrays.compareUnsigned(entry, around.getValue().end()) < 0) {
      byStart.remove(around.getKey());
    }
  }

  void clear() {
    byStart.clear();
  }
}
