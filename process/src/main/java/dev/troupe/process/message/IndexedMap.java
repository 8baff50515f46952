package dev.troupe.process.message;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Is to a map what {@link IndexedSet} is to a set. */
public final class IndexedMap<K, V> extends AbstractMap<K, V> {
  private final KeyIndex keys;
  private final List<V> values;

  private IndexedMap(KeyIndex keys, List<V> values) {
    this.keys = keys;
    this.values = values;
  }

  /** A map of these entries. Of those with equal keys, the last counts. */
  public static <K, V> Map<K, V> copyOf(List<Map.Entry<K, V>> entries) {
    if (entries.size() <= IndexedSet.SMALL) {
      var small = new HashMap<K, V>();
      entries.forEach(entry -> small.put(entry.getKey(), entry.getValue()));
      return Map.copyOf(small);
    }
    var keys = new KeyIndex(entries.stream().map(Map.Entry::getKey).toArray());
    var values = new ArrayList<>(entries.stream().map(Map.Entry::getValue).toList());
    if (keys.size() < entries.size()) {
      entries.forEach(entry -> values.set(keys.positionOf(entry.getKey()), entry.getValue()));
    }
    return new IndexedMap<>(keys, List.copyOf(values.subList(0, keys.size())));
  }

  @Override
  public int size() {
    return values.size();
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return keys.positionOf(key) >= 0;
  }

  @Override
  public @Nullable V get(@Nullable Object key) {
    int position = keys.positionOf(key);
    return position < 0 ? null : values.get(position);
  }

  @Override
  public Set<K> keySet() {
    return new IndexedSet<>(keys);
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return values.size();
      }

      @Override
      public boolean contains(@Nullable Object other) {
        return other instanceof Entry<?, ?> entry
            && get(entry.getKey()) instanceof V value
            && value.equals(entry.getValue());
      }

      @Override
      @SuppressWarnings("unchecked") // Only keys were put in.
      public Iterator<Entry<K, V>> iterator() {
        return IntStream.range(0, values.size())
            .mapToObj(position -> Map.entry((K) keys.key(position), values.get(position)))
            .iterator();
      }
    };
  }
}
