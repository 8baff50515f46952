package dev.troupe.state.store;

import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Changes to the table that are not yet committed, and reads that see them. */
final class Batch {
  private final Table table;
  private final SortedMap<byte[], byte @Nullable []> changes =
      new TreeMap<>(Arrays::compareUnsigned);
  private final Map<String, Contents> contents = new HashMap<>();

  Batch(Table table) {
    this.table = table;
  }

  byte @Nullable [] get(byte[] entry) {
    return changes.containsKey(entry) ? changes.get(entry) : table.get(entry);
  }

  /** An entry that the causal context says must be there. */
  byte[] require(byte[] entry) {
    byte[] value = get(entry);
    if (value == null) {
      throw new StorageException("a live dot has no row", true, null);
    }
    return value;
  }

  void put(byte[] entry, byte[] value) {
    changes.put(entry, value);
  }

  void delete(byte[] entry) {
    changes.put(entry, null);
  }

  /** Whether a commit would write nothing. */
  boolean isEmpty() {
    return changes.isEmpty();
  }

  /** Changes to the result are committed with the rest. */
  Contents contents(String key) {
    return contents.computeIfAbsent(key, _ -> Contents.decode(table.get(Layout.key(key))));
  }

  void commit() {
    contents.forEach(
        (key, held) -> {
          if (held.hasChanged()) {
            changes.put(Layout.key(key), held.encode());
          }
        });
    contents.clear();
    if (changes.isEmpty()) {
      // Reads from memory must not hide that the copy on disk is gone.
      table.check();
    } else {
      table.commit(changes);
      changes.clear();
    }
  }
}
