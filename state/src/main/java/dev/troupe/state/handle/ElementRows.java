package dev.troupe.state.handle;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The rows of each element or entry that one subscriber has been told of, in all its {@linkplain
 * Spellings spellings}. A change to one spelling means nothing without the others. One worker uses
 * it at a time.
 */
final class ElementRows {
  private final ValueLocation parent;

  /** A row that is spelled out, and the child that it is stored under. */
  private record Held(Bytes stored, Row row) {}

  /** By the child's place as this version spells it. */
  private final Map<Bytes, List<Held>> held = new HashMap<>();

  ElementRows(ValueLocation parent, List<Row> snapshot) {
    this.parent = parent;
    for (Row row : snapshot) {
      byOwn(List.of(row)).forEach((own, rows) -> hold(own, childOf(row), rows));
    }
  }

  /** Takes in some differences, and returns what they would be if each child had one spelling. */
  List<Difference> inOneSpelling(List<Difference> differences) {
    var before = new LinkedHashMap<Bytes, List<Row>>();
    for (Difference difference : differences) {
      for (Bytes own : byOwn(difference.before()).keySet()) {
        before.computeIfAbsent(own, this::rowsOf);
        held.computeIfPresent(
            own,
            (_, rows) -> {
              rows.removeIf(each -> each.stored.equals(difference.place()));
              return rows.isEmpty() ? null : rows;
            });
      }
      byOwn(difference.after())
          .forEach(
              (own, rows) -> {
                before.computeIfAbsent(own, this::rowsOf);
                hold(own, difference.place(), rows);
              });
    }
    var merged = new ArrayList<Difference>();
    before.forEach((own, rows) -> merged.add(new Difference(own, rows, rowsOf(own))));
    return merged;
  }

  private void hold(Bytes own, Bytes stored, List<Row> rows) {
    List<Held> all = held.computeIfAbsent(own, _ -> new ArrayList<>(1));
    rows.forEach(row -> all.add(new Held(stored, row)));
  }

  private Map<Bytes, List<Row>> byOwn(List<Row> stored) {
    var owns = new HashMap<Bytes, Bytes>(2);
    return parent.ownAmong(stored).stream()
        .collect(Collectors.groupingBy(row -> owns.computeIfAbsent(childOf(row), parent::respell)));
  }

  private List<Row> rowsOf(Bytes own) {
    ValueLocation child = parent.at(own);
    return held.getOrDefault(own, List.of()).stream()
        .map(Held::row)
        .flatMap(row -> child.moved(List.of(row), childOf(row)))
        .toList();
  }

  private Bytes childOf(Row row) {
    return Places.childToward(row.place(), parent.place().length());
  }
}
