package dev.troupe.state.read;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One change to a mirror, from which a subscriber works out what it means for its type. */
public final class Transition {
  private record Change(Bytes place, @Nullable Row before) {}

  private final RowSet now;
  private final NavigableMap<Bytes, Change> byPosition = new TreeMap<>();

  Transition(RowSet rows) {
    now = rows;
  }

  /** The places of the rows that came, went or were replaced. */
  public List<Bytes> changedPlaces() {
    var places = new ArrayList<Bytes>(byPosition.size());
    for (Change change : byPosition.values()) {
      places.add(change.place);
    }
    return places;
  }

  /** The rows within a place that came, or replaced others. */
  public List<Row> arrived(Bytes scope) {
    var rows = new ArrayList<Row>(1);
    for (Bytes position : byPosition.keySet()) {
      Row row = now.get(position);
      if (row != null && Places.isWithin(row.place(), scope)) {
        rows.add(row);
      }
    }
    return rows;
  }

  /** The size of the rows that went or were replaced, which the mirror no longer holds. */
  public long displacedBytes() {
    long bytes = 0;
    for (Change change : byPosition.values()) {
      bytes += change.before == null ? 0 : change.before.bytes();
    }
    return bytes;
  }

  /** The rows within a place now. */
  public List<Row> after(Bytes scope) {
    return now.within(scope);
  }

  /** The rows within a place until now. */
  public List<Row> before(Bytes scope) {
    List<Row> rows = now.within(scope);
    rows.removeIf(row -> byPosition.containsKey(row.position()));
    for (var entry = byPosition.ceilingEntry(scope);
        entry != null && entry.getKey().startsWith(scope);
        entry = byPosition.higherEntry(entry.getKey())) {
      if (entry.getValue().before != null) {
        rows.add(entry.getValue().before);
      }
    }
    return rows;
  }

  boolean isEmpty() {
    return byPosition.isEmpty();
  }

  /** Puts a row into the mirror. */
  void put(Row row) {
    note(row, row);
    now.put(row);
  }

  /** Takes away whatever is at a row's position. */
  void clear(Row row) {
    note(row, null);
    now.remove(row.position());
  }

  private void note(Row at, @Nullable Row next) {
    Bytes position = at.position();
    Change change =
        byPosition.computeIfAbsent(position, _ -> new Change(at.place(), now.get(position)));
    if (Objects.equals(change.before, next)) {
      byPosition.remove(position);
    }
  }
}
