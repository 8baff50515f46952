package dev.troupe.state.handle;

import dev.troupe.process.message.IndexedSet;
import dev.troupe.state.SharedSet;
import dev.troupe.state.crdt.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A value that reads as a set: each child that has any row is an element. */
abstract class ElementsHandle<E> extends SharedHandle<Set<E>, SharedSet.Change<E>> {
  ElementsHandle(ValueLocation location) {
    super(location);
  }

  abstract E element(Row row);

  @Override
  final Set<E> value(List<Row> rows) {
    var elements = new ArrayList<E>(rows.size());
    for (Row row : rows) {
      elements.add(element(row));
    }
    return IndexedSet.copyOf(elements);
  }

  @Override
  final SharedSet.Change<E> snapshot(List<Row> rows) {
    return new SharedSet.Change<>(true, value(rows), Set.of());
  }

  @Override
  final Optional<SharedSet.Change<E>> change(List<Difference> differences) {
    var added = new ArrayList<Row>();
    var removed = new ArrayList<Row>();
    for (Difference difference : differences) {
      List<Row> before = difference.before();
      List<Row> after = difference.after();
      added.addAll(before.isEmpty() ? after : List.of());
      removed.addAll(after.isEmpty() ? before : List.of());
    }
    return added.isEmpty() && removed.isEmpty()
        ? Optional.empty()
        : Optional.of(new SharedSet.Change<>(false, value(added), value(removed)));
  }
}
