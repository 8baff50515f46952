package dev.troupe.state;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A map of shared values. An entry exists while its value holds something.
 *
 * @param <H> the handle of a value
 * @param <V> what reading a value gives
 */
public interface SharedMap<K, H, V> extends Shared<Map<K, V>, SharedMap.Change<K, V>> {
  /** The entries that changed, with their whole new values. The first change is the snapshot. */
  record Change<K, V>(boolean snapshot, Map<K, V> updated, Set<K> removed) {}

  /** The value under {@code key}, to read, write or subscribe to by itself. */
  H at(K key);

  /** Removes what the entry holds. A concurrent write to it stays. */
  Write remove(K key);

  /** Removes every entry. */
  Write clear();

  /** The first keys, in an order that is arbitrary but fixed. */
  CompletableFuture<Page<K>> keys(int limit);

  /** The next page, given the last key of the one before. */
  CompletableFuture<Page<K>> keys(K after, int limit);
}
