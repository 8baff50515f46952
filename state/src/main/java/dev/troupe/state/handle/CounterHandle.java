package dev.troupe.state.handle;

import dev.troupe.state.SharedCounter;
import dev.troupe.state.Write;
import dev.troupe.state.fact.Row;
import dev.troupe.state.fact.Share;
import dev.troupe.state.write.Mutation;
import java.util.List;

/**
 * Each row holds the total of one {@link Share}, from which the replica has taken off what was
 * reset.
 */
final class CounterHandle extends WholeHandle<Long> implements SharedCounter {
  CounterHandle(Location location) {
    super(location);
  }

  @Override
  public Write add(long amount) {
    return location.write(new Mutation.Increment(location.key(), location.written(), amount));
  }

  @Override
  public Write reset() {
    return location.remove(true);
  }

  @Override
  Long value(List<Row> rows) {
    return Row.latest(rows).stream().mapToLong(Share::total).sum();
  }
}
