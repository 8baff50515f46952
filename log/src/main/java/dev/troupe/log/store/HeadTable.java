package dev.troupe.log.store;

import dev.troupe.process.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * A row of numbers for each of some names. All rows lie in one array, so the collector has nothing
 * to trace or to copy for a name. A row is known by its position, which holds until the next {@link
 * #rebuild}. Not thread-safe.
 */
final class HeadTable {
  static final int ABSENT = -1;

  /** The numbers in a row. {@link ShardHeads} says what they mean. */
  enum Field {
    PROMISE_ROUND,
    PROMISE_PROPOSER,
    VERSION_ROUND,
    VERSION_PROPOSER,
    VERSION_NUMBER,
    EPOCH,
    END_OFFSET,
    END_AUTHOR,
    LAST,
    SEALED,
    DOUBTED,
    COPY,
    RECENT,
    WEIGHTS,
    FLAGS
  }

  private static final int NAME_LENGTH = Field.values().length * Long.BYTES;
  private static final int NAME = NAME_LENGTH + Integer.BYTES;
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final long seed;
  private byte[] rows = {};
  private int used;

  /** Open addressing. Each is 0, or a name's hash above its row's position plus one. */
  private long[] index = {0};

  /** With a secret seed, nobody can choose names that collide. */
  HeadTable(long seed) {
    this.seed = seed;
  }

  static int sizeOfRow(Bytes name) {
    return NAME + name.length();
  }

  int find(Bytes name) {
    byte[] wanted = name.toArray();
    int hash = hashOf(wanted, 0, wanted.length);
    for (int at = hash; index[at & (index.length - 1)] != 0; at++) {
      long slot = index[at & (index.length - 1)];
      int row = (int) slot - 1;
      if ((int) (slot >>> Integer.SIZE) == hash
          && Arrays.equals(rows, row + NAME, row + sizeOf(row), wanted, 0, wanted.length)) {
        return row;
      }
    }
    return ABSENT;
  }

  int hashOf(Bytes name) {
    return hashOf(name.toArray(), 0, name.length());
  }

  /** The row that a name with this hash most likely has, or {@link #ABSENT}. */
  int guess(int hash) {
    return (int) index[hash & (index.length - 1)] - 1;
  }

  /** Reads the cache lines of a row. */
  int touch(int row) {
    return row == ABSENT ? 0 : rows[row] + rows[row + NAME / 2] + rows[row + NAME - 1];
  }

  boolean hasRoomFor(Bytes name) {
    return used + sizeOfRow(name) <= rows.length;
  }

  /** The name must be absent, and there must be room. All its numbers are 0. */
  int add(Bytes name) {
    int row = used;
    INTS.set(rows, row + NAME_LENGTH, name.length());
    name.copyTo(rows, row + NAME);
    enter(row);
    return row;
  }

  long get(int row, Field field) {
    return (long) LONGS.get(rows, row + field.ordinal() * Long.BYTES);
  }

  void set(int row, Field field, long value) {
    LONGS.set(rows, row + field.ordinal() * Long.BYTES, value);
  }

  Bytes nameOf(int row) {
    return Bytes.copyOf(rows, row + NAME, sizeOf(row) - NAME);
  }

  boolean isAbove(int row, byte[] name) {
    return Arrays.compareUnsigned(rows, row + NAME, row + sizeOf(row), name, 0, name.length) > 0;
  }

  int sizeOf(int row) {
    return NAME + (int) INTS.get(rows, row + NAME_LENGTH);
  }

  void forEach(IntConsumer visitor) {
    for (int row = 0; row < used; row += sizeOf(row)) {
      visitor.accept(row);
    }
  }

  /** With its index. */
  long bytes() {
    return rows.length + (long) index.length * Long.BYTES;
  }

  /** What the rows may take until the next {@link #rebuild}. */
  int capacity() {
    return rows.length;
  }

  /** Keeps only some rows, which must fit the new capacity. */
  void rebuild(int capacity, IntPredicate isKept) {
    var kept = new byte[capacity];
    int end = 0;
    for (int row = 0; row < used; row += sizeOf(row)) {
      if (isKept.test(row)) {
        System.arraycopy(rows, row, kept, end, sizeOf(row));
        end += sizeOf(row);
      }
    }
    rows = kept;
    index = new long[2 * Integer.highestOneBit(1 + capacity / NAME * 3 / 2)];
    for (used = 0; used < end; ) {
      enter(used);
    }
  }

  private void enter(int row) {
    used = row + sizeOf(row);
    int hash = hashOf(rows, row + NAME, used);
    int at = hash;
    while (index[at & (index.length - 1)] != 0) {
      at++;
    }
    index[at & (index.length - 1)] = (long) hash << Integer.SIZE | (row + 1);
  }

  private int hashOf(byte[] bytes, int from, int to) {
    long hash = seed + to - from;
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      hash = mix(hash ^ (long) LONGS.get(bytes, at));
    }
    long rest = 0;
    for (; at < to; at++) {
      rest = rest << Byte.SIZE | Byte.toUnsignedLong(bytes[at]);
    }
    return (int) mix(hash ^ rest);
  }

  private static long mix(long value) {
    return value * MIXER ^ Math.unsignedMultiplyHigh(value, MIXER);
  }
}
