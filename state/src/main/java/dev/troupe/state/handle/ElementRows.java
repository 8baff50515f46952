package dev.troupe.state.handle;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows of each element or entry that one subscriber has been told of, in all its {@linkplain
 * Spellings spellings}. A change to one spelling means nothing without the others. One worker uses
 * it at a time.
 */
final class ElementRows {
  private final ValueLocation parent;

  /** By the child's place as this version spells it. */
  private final Map<Bytes, List<Row>> held = new HashMap<>();

  ElementRows(ValueLocation parent, List<Row> snapshot) {
    this.parent = parent;
    for (Row row : snapshot) {
      held.computeIfAbsent(parent.respell(childOf(row)), _ -> new ArrayList<>(1)).add(row);
    }
  }

  /** Takes in some differences, and returns what they would be if each child had one spelling. */
  List<Difference> inOneSpelling(List<Difference> differences) {
    var before = new LinkedHashMap<Bytes, List<Row>>();
    for (Difference difference : differences) {
      Bytes own = parent.respell(difference.place());
      before.computeIfAbsent(own, this::rowsOf);
      var rows = new ArrayList<>(held.getOrDefault(own, List.of()));
      rows.removeIf(row -> Places.isWithin(row.place(), difference.place()));
      rows.addAll(difference.after());
      if (rows.isEmpty()) {
        held.remove(own);
      } else {
        held.put(own, rows);
      }
    }
    var merged = new ArrayList<Difference>();
    before.forEach((own, rows) -> merged.add(new Difference(own, rows, rowsOf(own))));
    return merged;
  }

  private List<Row> rowsOf(Bytes own) {
    ValueLocation child = parent.at(own);
    return held.getOrDefault(own, List.of()).stream()
        .flatMap(row -> child.moved(List.of(row), childOf(row)))
        .toList();
  }

  private Bytes childOf(Row row) {
    return Places.childToward(row.place(), parent.place().length());
  }
}
