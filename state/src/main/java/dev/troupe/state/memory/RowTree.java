package dev.troupe.state.memory;

import static dev.troupe.state.memory.Cells.NONE;

import dev.troupe.state.fact.Row;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one shard, sorted by their entries and also found by their dots. An entry ends with the
 * eight bytes of the row's writer, and a value begins with the four of its counter.
 */
public final class RowTree {
  private final RowCells rows;
  private EntryOrder order;
  private DotIndex dots;
  private long bytes;
  private long ephemeralFootprint;
  private long lastingFootprint;

  /** An empty one, which shares {@code cells} with those of the other shards. */
  public RowTree(Cells cells) {
    rows = new RowCells(cells);
    order = new EntryOrder(rows);
    dots = new DotIndex(rows);
  }

  /** The size of all entries and values. */
  public long bytes() {
    return bytes;
  }

  /** What the rows of ephemeral writers, or else all the others, take of the budget. */
  public long footprint(boolean ephemeral) {
    return ephemeral ? ephemeralFootprint : lastingFootprint;
  }

  /** Whether a row is small enough, and would stay within the budget. */
  public boolean hasRoom(byte[] entry, byte[] value) {
    return rows.hasRoom(entry, value);
  }

  /** Adds a row that is small enough, with an entry and a dot that no other has. */
  public void add(byte[] entry, byte[] value) {
    int row = rows.create(entry, value);
    order.add(row, entry);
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
    count(row, -1);
    order.remove(row);
    dots.remove(row);
    rows.free(row);
    return entry;
  }

  private void count(int row, long sign) {
    bytes += sign * rows.bytes(row);
    if (Row.isEphemeral(rows.writer(row))) {
      ephemeralFootprint += sign * rows.footprint(row);
    } else {
      lastingFootprint += sign * rows.footprint(row);
    }
  }

  /** Removes every row. */
  public void clear() {
    dots.freeAll();
    order = new EntryOrder(rows);
    dots = new DotIndex(rows);
    bytes = 0;
    ephemeralFootprint = 0;
    lastingFootprint = 0;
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
    int row = order.ceiling(entry);
    return row != NONE && rows.compare(entry, row) == 0 ? rows.value(row) : null;
  }

  /** The first entry from {@code from} up to but not including {@code to}, if any. */
  public byte @Nullable [] first(byte[] from, byte[] to) {
    int row = order.ceiling(from);
    return row != NONE && rows.compare(to, row) > 0 ? rows.entry(row) : null;
  }

  /** Visits the rows of the same stretch, until told "false". */
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    int row = order.ceiling(from);
    while (row != NONE
        && rows.compare(to, row) > 0
        && visitor.test(rows.entry(row), rows.value(row))) {
      row = order.next(row);
    }
  }
}
