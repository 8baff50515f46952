package dev.troupe.state.handle;

import dev.troupe.state.SharedFlag;
import dev.troupe.state.Write;
import dev.troupe.state.crdt.Row;
import java.util.List;

/** True while it has any row. */
final class FlagHandle extends WholeHandle<Boolean> implements SharedFlag {
  FlagHandle(ValueLocation location) {
    super(location);
  }

  @Override
  public Write enable() {
    return location.add(List.of(location));
  }

  @Override
  public Write disable() {
    return location.remove(true);
  }

  @Override
  Boolean value(List<Row> rows) {
    return !rows.isEmpty();
  }
}
