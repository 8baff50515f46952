package dev.troupe.state.handle;

import dev.troupe.state.crdt.Row;
import dev.troupe.state.read.Transition;
import java.util.List;
import java.util.Optional;

/** A small value, whose subscribers are told all of it whenever it changes. */
abstract class WholeHandle<V> extends SharedHandle<V, V> {
  WholeHandle(ValueLocation location) {
    super(location);
  }

  @Override
  final V snapshot(List<Row> rows) {
    return value(rows);
  }

  @Override
  final List<Difference> differences(Transition transition) {
    return List.of(Difference.at(location.place(), transition));
  }

  @Override
  final Optional<V> change(List<Difference> differences) {
    V now = value(differences.getFirst().after());
    return now.equals(value(differences.getFirst().before()))
            && hasSameContents(differences.getFirst())
        ? Optional.empty()
        : Optional.of(now);
  }
}
