package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Row;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Numbers one kind of this node's rows in each shard. The writer's id is drawn at every start and
 * never stored, so no disk, old or empty, can make a dot be used twice.
 */
final class Mint {
  private static final int COUNTER_BITS = 30;

  private final long firstWriter;
  private long[] minted = {};

  Mint(RandomGenerator random, boolean ephemeral) {
    firstWriter = random.nextLong() << 1 | (ephemeral ? 1 : 0);
  }

  /** The next serial number in a shard, which stands for a dot. */
  long next(int shard) {
    if (shard >= minted.length) {
      minted = Arrays.copyOf(minted, shard + 1);
    }
    return minted[shard]++;
  }

  /** When its counters run out, a writer goes on under the next id of its kind. */
  long writer(long serial) {
    return firstWriter + 2 * (serial >>> COUNTER_BITS);
  }

  Row row(String key, Bytes place, long serial, Bytes value) {
    return new Row(key, place, writer(serial), counter(serial), value);
  }

  /** Whether a writer is this one, under its first id or a later. */
  boolean isOwn(long writer) {
    return (writer - firstWriter) >>> (Long.SIZE - COUNTER_BITS) == 0;
  }

  Dots dot(long serial) {
    return Dots.of(writer(serial), counter(serial));
  }

  /** All dots in a shard that one of this writer's ids has used so far, from a counter on. */
  Dots dotsFrom(int shard, long writer, int counter) {
    long next = minted[shard];
    return Dots.range(writer, counter, writer(next) == writer ? counter(next) : 1 << COUNTER_BITS);
  }

  private static int counter(long serial) {
    return (int) (serial & ((1 << COUNTER_BITS) - 1));
  }
}
