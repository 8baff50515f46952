package dev.troupe.state.crdt;

import dev.troupe.process.Bytes;
import java.util.Arrays;

/**
 * Numbers one kind of this node's rows in each shard. The writer's id is drawn at every start and
 * never stored, so no disk, old or empty, can make a dot be used twice.
 */
public final class DotAllocator {
  private static final int COUNTER_BITS = 30;

  private final long firstWriter;
  private long[] minted = {};

  /** A new writer, whose id is made of a {@code random} number. */
  public DotAllocator(long random, boolean ephemeral) {
    firstWriter = random << 1 | (ephemeral ? 1 : 0);
  }

  /** One more writer of this node, with an id that this one counts as its own but never reaches. */
  public DotAllocator second() {
    return new DotAllocator(writer(1L << (Long.SIZE - 2)) >>> 1, Row.isEphemeral(firstWriter));
  }

  /** The next serial number in a shard, which stands for a dot. */
  public long next(int shard) {
    if (shard >= minted.length) {
      minted = Arrays.copyOf(minted, shard + 1);
    }
    return minted[shard]++;
  }

  /** The serial number that {@link #next} will give. */
  public long peek(int shard) {
    return shard < minted.length ? minted[shard] : 0;
  }

  /** When its counters run out, a writer goes on under the next id of its kind. */
  public long writer(long serial) {
    return firstWriter + 2 * (serial >>> COUNTER_BITS);
  }

  /** The row whose dot a serial number stands for. */
  public Row row(String key, Bytes place, long serial, Bytes value) {
    return new Row(key, place, writer(serial), counter(serial), value);
  }

  /** Whether a writer is this one, under its first id or a later. */
  public boolean isOwn(long writer) {
    return isOf(firstWriter, writer);
  }

  /** The same for the dot allocator of any node, given its first id. */
  public static boolean isOf(long firstWriter, long writer) {
    return (writer - firstWriter) >>> (Long.SIZE - COUNTER_BITS) == 0;
  }

  /** The dot that a serial number stands for. */
  public Dots dot(long serial) {
    return Dots.of(writer(serial), counter(serial));
  }

  /** All dots in a shard that one of this writer's ids has used so far, from a counter on. */
  public Dots dotsFrom(int shard, long writer, int counter) {
    long next = minted[shard];
    return Dots.range(writer, counter, writer(next) == writer ? counter(next) : 1 << COUNTER_BITS);
  }

  /** The counter of the dot that a serial number stands for. */
  public static int counter(long serial) {
    return (int) (serial & ((1 << COUNTER_BITS) - 1));
  }
}
