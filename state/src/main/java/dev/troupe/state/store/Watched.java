package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Row;
import dev.troupe.state.index.Index;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The keys that somebody follows, and what has changed under them since the last commit. */
final class Watched {
  private final Index<String, String> keys = new Index<>(key -> key);
  private Map<String, KeyChange> changes = new LinkedHashMap<>();

  void set(String key, boolean watching) {
    if (watching) {
      keys.put(key);
    } else {
      keys.remove(key);
    }
  }

  void onAdded(Row row) {
    if (keys.get(row.key()) != null) {
      changeOf(row.key()).added().add(row);
    }
  }

  void onRemoved(byte[] entry, int counter) {
    String key = Layout.keyOf(entry);
    if (keys.get(key) != null) {
      changeOf(key).removed().add(Layout.decodeRow(entry, counter, Bytes.EMPTY));
    }
  }

  List<KeyChange> takeChanges() {
    if (changes.isEmpty()) {
      return List.of();
    }
    var taken = List.copyOf(changes.values());
    changes = new LinkedHashMap<>();
    return taken;
  }

  private KeyChange changeOf(String key) {
    return changes.computeIfAbsent(
        key, _ -> new KeyChange(key, new ArrayList<>(), new ArrayList<>()));
  }
}
