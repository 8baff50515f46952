package dev.troupe.state.handle;

import dev.troupe.state.SharedCounter;
import dev.troupe.state.Write;
import dev.troupe.state.fact.Row;
import dev.troupe.state.write.Mutation;
import java.util.List;

/** Each row holds the total of one node's share. */
final class CounterHandle extends WholeHandle<Long> implements SharedCounter {
  CounterHandle(Site site) {
    super(site);
  }

  @Override
  public Write add(long amount) {
    return site.write(new Mutation.Increment(site.key(), site.place(), amount));
  }

  @Override
  public Write reset() {
    return site.remove(true);
  }

  @Override
  Long value(List<Row> rows) {
    return rows.stream().mapToLong(row -> row.value().asBuffer().getLong()).sum();
  }
}
