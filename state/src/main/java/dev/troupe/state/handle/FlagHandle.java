package dev.troupe.state.handle;

import dev.troupe.state.SharedFlag;
import dev.troupe.state.Write;
import dev.troupe.state.fact.Row;
import java.util.List;

/** True while it has any row. */
final class FlagHandle extends WholeHandle<Boolean> implements SharedFlag {
  FlagHandle(Site site) {
    super(site);
  }

  @Override
  public Write enable() {
    return site.add(List.of(site.place()));
  }

  @Override
  public Write disable() {
    return site.remove(true);
  }

  @Override
  Boolean value(List<Row> rows) {
    return !rows.isEmpty();
  }
}
