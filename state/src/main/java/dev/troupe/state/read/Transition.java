package dev.troupe.state.read;

import static java.util.Objects.requireNonNull;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One change to a mirror, from which a subscriber works out what it means for its type. */
public final class Transition {
  private final NavigableMap<Bytes, Row> now;

  /** What was at each position that changed; null where there was nothing. */
  private final NavigableMap<Bytes, @Nullable Row> replaced = new TreeMap<>();

  Transition(NavigableMap<Bytes, Row> rows) {
    now = rows;
  }

  /** The places of the rows that came, went or were replaced. */
  public List<Bytes> changedPlaces() {
    var places = new ArrayList<Bytes>();
    for (var change : replaced.entrySet()) {
      Row before = change.getValue();
      places.add((before != null ? before : requireNonNull(now.get(change.getKey()))).place());
    }
    return places;
  }

  /** The rows within a place now. */
  public List<Row> after(Bytes scope) {
    return List.copyOf(now.subMap(scope, Places.after(scope)).values());
  }

  /** The rows within a place until now. */
  public List<Row> before(Bytes scope) {
    var rows = new TreeMap<>(now.subMap(scope, Places.after(scope)));
    for (var change : replaced.subMap(scope, Places.after(scope)).entrySet()) {
      Row before = change.getValue();
      if (before == null) {
        rows.remove(change.getKey());
      } else {
        rows.put(change.getKey(), before);
      }
    }
    return List.copyOf(rows.values());
  }

  boolean isEmpty() {
    return replaced.isEmpty();
  }

  /** Puts a row at a position of the mirror, or with null takes away what is there. */
  void set(Bytes position, @Nullable Row row) {
    Row before = row == null ? now.remove(position) : now.put(position, row);
    Row original = replaced.containsKey(position) ? replaced.get(position) : before;
    if (Objects.equals(original, row)) {
      replaced.remove(position);
    } else {
      replaced.put(position, original);
    }
  }
}
