package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.process.index.Index;
import dev.troupe.state.crdt.Baseline;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Share;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys that somebody follows, and what has changed under them since the last commit. New
 * {@linkplain Baseline baselines} are reported whether or not anybody follows their key.
 */
final class Watched {
  /** By shard, so that a delta looks into one small index. */
  private final List<Index<String, String>> keys = new ArrayList<>();

  private final Map<Share, Integer> shardsOfChangedShares = new LinkedHashMap<>();
  private Map<String, KeyChange> changes = new LinkedHashMap<>();

  void set(int shard, String key, boolean watching) {
    if (watching) {
      keysOf(shard).put(key);
    } else {
      keysOf(shard).remove(key);
    }
  }

  private Index<String, String> keysOf(int shard) {
    while (keys.size() <= shard) {
      keys.add(new Index<>(key -> key));
    }
    return keys.get(shard);
  }

  void onAdded(int shard, Row row) {
    if (Baseline.is(row)) {
      changeOf(row.key()).added().add(row);
      onChanged(shard, Baseline.share(row));
    } else if (keysOf(shard).get(row.key()) != null) {
      if (Share.isRowOfAny(row)) {
        onChanged(shard, Share.of(row));
      } else {
        changeOf(row.key()).added().add(row);
      }
    }
  }

  private void onChanged(int shard, Share share) {
    if (keysOf(shard).get(share.key()) != null) {
      shardsOfChangedShares.put(share, shard);
    }
  }

  void onRemoved(int shard, byte[] entry, int counter) {
    String key = Layout.keyOf(entry);
    if (keysOf(shard).get(key) != null) {
      changeOf(key).removed().add(Layout.decodeRow(entry, counter, Bytes.EMPTY, Bytes.EMPTY));
    }
  }

  /** What a share's row counts for depends on its baselines, so it is read after the commit. */
  List<KeyChange> takeChanges(RowReader committed) {
    shardsOfChangedShares.forEach(
        (share, shard) -> changeOf(share.key()).added().addAll(committed.of(shard, share)));
    shardsOfChangedShares.clear();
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
