package dev.troupe.state.handle;

import dev.troupe.state.SharedCounter;
import dev.troupe.state.Write;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Share;
import java.math.BigInteger;
import java.util.List;

/**
 * Each row holds the total of one {@link Share}, from which the replica has taken off what was
 * reset.
 */
final class CounterHandle extends WholeHandle<Long> implements SharedCounter {
  CounterHandle(ValueLocation location) {
    super(location);
  }

  @Override
  public Write add(long amount) {
    return location.increment(amount);
  }

  @Override
  public Write reset() {
    return location.remove(true);
  }

  @Override
  Long value(List<Row> rows) {
    BigInteger sum = Share.sum(rows);
    if (sum.bitLength() >= Long.SIZE) {
      throw new ArithmeticException(
          "A counter in '%s' stands at %s, which no long holds. Take an amount off it, or reset it"
              .formatted(location.key(), sum));
    }
    return sum.longValue();
  }
}
