package dev.troupe.state.memory;

import static dev.troupe.state.memory.Cells.NONE;

import dev.troupe.state.crdt.Row;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one shard, found by their keys and by their dots. The rows of each key are sorted by
 * their entries, but the keys are in no order. An entry begins with its key and a NUL, and ends
 * with the eight bytes of the row's writer. A value begins with the four bytes of its counter.
 */
public final class RowTree {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final RowCells rows;
  private final EntryOrder order;
  private final long seed;
  private final byte[] reservedPrefix;
  private RootIndex keys;

  /** These are few, and mostly looked for in vain, so a small index of their own is quicker. */
  private RootIndex reservedKeys;

  private DotIndex dots;
  private long ephemeralFootprint;

  /**
   * An empty one, which shares {@code cells} with those of the other shards.
   *
   * @param reservedPrefix what the entries of reserved keys start with
   * @param seed a secret for the hash, since clients choose keys and could make them collide
   */
  public RowTree(Cells cells, byte[] reservedPrefix, long seed) {
    this.reservedPrefix = reservedPrefix;
    this.seed = seed;
    rows = new RowCells(cells);
    order = new EntryOrder(rows);
    keys = new RootIndex(rows);
    reservedKeys = new RootIndex(rows);
    dots = new DotIndex(rows);
  }

  /** What the rows of ephemeral writers take of the budget. */
  public long ephemeralFootprint() {
    return ephemeralFootprint;
  }

  /** Whether a row is small enough, and would stay within the budget. */
  public boolean hasRoom(byte[] entry, byte[] value) {
    return rows.hasRoom(entry, value);
  }

  /** Adds a row that is small enough, with an entry and a dot that no other has. */
  public void add(byte[] entry, byte[] value) {
    int row = rows.create(entry, value);
    int length = keyLength(entry);
    int hash = hash(entry, length);
    RootIndex index = indexOf(entry);
    int slot = index.find(entry, length, hash);
    index.setRoot(slot, hash, order.add(index.root(slot), row, entry));
    dots.add(row);
    count(row, 1);
  }

  /** Removes the row of a dot, and returns its entry; or null if it is not here. */
  public byte @Nullable [] remove(long writer, int counter) {
    int row = dots.find(writer, counter);
    if (row == NONE) {
      return null;
    }
    byte[] entry = rows.entry(row);
    int length = keyLength(entry);
    int hash = hash(entry, length);
    RootIndex index = indexOf(entry);
    int slot = index.find(entry, length, hash);
    index.setRoot(slot, hash, order.remove(index.root(slot), row));
    count(row, -1);
    dots.remove(row);
    rows.free(row);
    return entry;
  }

  private void count(int row, long sign) {
    if (Row.isEphemeral(rows.writer(row))) {
      ephemeralFootprint += sign * rows.footprint(row);
    }
  }

  /** Removes every row. */
  public void clear() {
    dots.freeAll();
    keys = new RootIndex(rows);
    reservedKeys = new RootIndex(rows);
    dots = new DotIndex(rows);
    ephemeralFootprint = 0;
  }

  /** Whether the row of a dot is here. */
  public boolean has(long writer, int counter) {
    return dots.find(writer, counter) != NONE;
  }

  /** What {@code reader} makes of the entry and the value of a dot; or null if it is not here. */
  public <T> @Nullable T read(long writer, int counter, BiFunction<byte[], byte[], T> reader) {
    int row = dots.find(writer, counter);
    return row == NONE ? null : reader.apply(rows.entry(row), rows.value(row));
  }

  /** The value under an entry, if any. */
  public byte @Nullable [] get(byte[] entry) {
    int row = ceiling(entry);
    return row != NONE && rows.compare(entry, row) == 0 ? rows.value(row) : null;
  }

  /** Some entry of the key that {@code prefix} begins with, if that has any. */
  public byte @Nullable [] any(byte[] prefix) {
    int root = root(prefix);
    return root == NONE ? null : rows.entry(root);
  }

  /** The first entry of one key from {@code from} up to but not including {@code to}, if any. */
  public byte @Nullable [] first(byte[] from, byte[] to) {
    int row = ceiling(from);
    return row != NONE && rows.compare(to, row) > 0 ? rows.entry(row) : null;
  }

  /** Visits the rows of the same stretch, and returns false as soon as it is told "false". */
  public boolean scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    for (int row = ceiling(from); row != NONE && rows.compare(to, row) > 0; row = order.next(row)) {
      if (!visitor.test(rows.entry(row), rows.value(row))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Visits one entry of each key from {@code from} up to {@code to}, in no special order, until
   * told "false". It looks at all reserved keys if {@code reserved}, and otherwise at all others.
   */
  public void scanKeys(boolean reserved, byte[] from, byte[] to, Predicate<byte[]> visitor) {
    (reserved ? reservedKeys : keys)
        .forEachRoot(
            root ->
                rows.compare(from, root) > 0
                    || rows.compare(to, root) <= 0
                    || visitor.test(rows.entry(root)));
  }

  private int ceiling(byte[] from) {
    return order.ceiling(root(from), from);
  }

  private int root(byte[] entry) {
    int length = keyLength(entry);
    RootIndex index = indexOf(entry);
    return index.root(index.find(entry, length, hash(entry, length)));
  }

  private RootIndex indexOf(byte[] entry) {
    int length = reservedPrefix.length;
    return entry.length >= length && Arrays.equals(entry, 0, length, reservedPrefix, 0, length)
        ? reservedKeys
        : keys;
  }

  /** With its NUL. */
  private static int keyLength(byte[] entry) {
    int length = 1;
    while (entry[length - 1] != 0) {
      length++;
    }
    return length;
  }

  /** Each step folds a 128-bit product, both of whose factors depend on the seed, as in wyhash. */
  private int hash(byte[] entry, int length) {
    long hash = seed * 0x9e3779b97f4a7c15L + 0x2d358dccaa6c78a5L;
    int at = 0;
    for (; at + Long.BYTES <= length; at += Long.BYTES) {
      hash = fold(hash, (long) LONGS.get(entry, at));
    }
    long rest = 0;
    for (; at < length; at++) {
      rest = rest << Byte.SIZE | (entry[at] & 0xff);
    }
    return (int) fold(fold(hash, rest), length);
  }

  private long fold(long hash, long word) {
    long factor = word ^ seed ^ 0x8bb84b93962eacc9L;
    return hash * factor ^ Math.unsignedMultiplyHigh(hash, factor);
  }
}
