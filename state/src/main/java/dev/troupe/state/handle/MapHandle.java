package dev.troupe.state.handle;

import static java.util.Objects.requireNonNull;

import dev.troupe.process.Bytes;
import dev.troupe.process.message.IndexedMap;
import dev.troupe.process.message.IndexedSet;
import dev.troupe.state.Kind;
import dev.troupe.state.Page;
import dev.troupe.state.SharedMap;
import dev.troupe.state.Write;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A map has no rows of its own: an entry is whatever its value keeps below the entry's key. */
final class MapHandle<K, H, V> extends SharedHandle<Map<K, V>, SharedMap.Change<K, V>>
    implements SharedMap<K, H, V> {
  private final Class<K> keyType;
  private final Kind<H, V> values;

  MapHandle(ValueLocation location, Class<K> keyType, Kind<H, V> values) {
    super(location);
    this.keyType = keyType;
    this.values = values;
  }

  @Override
  @SuppressWarnings("unchecked") // A kind's handle is its H.
  public H at(K key) {
    return (H) SharedHandle.of(values, location.child(keyType.cast(key)));
  }

  @Override
  public Write remove(K key) {
    boolean isLeaf = !(values instanceof Kind.OfSet<?> || values instanceof Kind.OfMap<?, ?, ?>);
    return location.child(keyType.cast(key)).remove(isLeaf);
  }

  @Override
  public Write clear() {
    return location.remove(false);
  }

  @Override
  public CompletableFuture<Page<K>> keys(int limit) {
    return location.page(keyType, null, limit);
  }

  @Override
  public CompletableFuture<Page<K>> keys(K after, int limit) {
    return location.page(keyType, requireNonNull(after), limit);
  }

  @Override
  Map<K, V> value(List<Row> rows) {
    Map<Bytes, List<Row>> children =
        rows.stream()
            .collect(
                Collectors.groupingBy(
                    row -> Places.childToward(row.place(), location.place().length())));
    Map<K, V> value = entries(children);
    return value.size() == children.size() ? value : entries(inOneSpelling(children));
  }

  private Map<K, V> entries(Map<Bytes, List<Row>> children) {
    var entries = new ArrayList<Map.Entry<K, V>>();
    children.forEach(
        (child, own) ->
            entries.add(Map.entry(location.segment(child, keyType), valueAt(child, own))));
    return IndexedMap.copyOf(entries);
  }

  /** The values under all {@linkplain Spellings spellings} of a key merge like concurrent ones. */
  private Map<Bytes, List<Row>> inOneSpelling(Map<Bytes, List<Row>> children) {
    var merged = new HashMap<Bytes, List<Row>>();
    children.forEach(
        (child, rows) -> {
          ValueLocation own = location.at(location.respell(child));
          own.moved(rows, child)
              .forEach(merged.computeIfAbsent(own.place(), _ -> new ArrayList<>())::add);
        });
    return merged;
  }

  @Override
  Set<?> contents(List<Row> rows) {
    return SharedHandle.of(values, location).contents(rows);
  }

  @Override
  boolean mayRespellChildren() {
    return Spellings.mayDiffer(keyType);
  }

  @Override
  Change<K, V> snapshot(List<Row> rows) {
    return new Change<>(true, value(rows), Set.of());
  }

  @Override
  Optional<Change<K, V>> change(List<Difference> differences) {
    var updated = new ArrayList<Map.Entry<K, V>>();
    var removed = new ArrayList<K>();
    for (Difference difference : differences) {
      Bytes child = difference.place();
      List<Row> before = difference.before();
      List<Row> after = difference.after();
      if (after.isEmpty()) {
        removed.add(location.segment(child, keyType));
        continue;
      }
      V value = valueAt(child, after);
      if (before.isEmpty()
          || !value.equals(valueAt(child, before))
          || !hasSameContents(difference)) {
        updated.add(Map.entry(location.segment(child, keyType), value));
      }
    }
    return updated.isEmpty() && removed.isEmpty()
        ? Optional.empty()
        : Optional.of(new Change<>(false, IndexedMap.copyOf(updated), IndexedSet.copyOf(removed)));
  }

  @SuppressWarnings("unchecked") // A kind's handle reads as its V.
  private V valueAt(Bytes child, List<Row> rows) {
    return (V) SharedHandle.of(values, location.at(child)).value(rows);
  }
}
