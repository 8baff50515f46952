package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The keys that somebody follows, and what has changed under them since the last commit. */
final class Watched {
  private final Set<String> keys = new HashSet<>();
  private Map<String, KeyChange> changes = new LinkedHashMap<>();

  /** Returns whether that is a change. */
  boolean set(String key, boolean watching) {
    return watching ? keys.add(key) : keys.remove(key);
  }

  void onAdded(Row row) {
    if (keys.contains(row.key())) {
      changeOf(row.key()).added().add(row);
    }
  }

  void onRemoved(byte[] entry, int counter) {
    String key = Layout.keyOf(entry);
    if (keys.contains(key)) {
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
