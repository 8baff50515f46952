package dev.troupe.state.memory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * How a row lies in a cell: four links, two lengths, its entry, and its value. An entry ends with
 * the eight bytes of the row's writer, and a value begins with the four of its counter, whose top
 * bit is not part of it.
 */
record RowCells(Cells cells) {
  static final int LEFT = 0;
  static final int RIGHT = 4;
  static final int PARENT = 8;
  static final int NEXT_IN_BUCKET = 12;
  private static final int ENTRY_LENGTH = 16;
  private static final int VALUE_LENGTH = 18;
  private static final int ENTRY = 20;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  boolean hasRoom(byte[] entry, byte[] value) {
    return cells.hasRoom(ENTRY + entry.length + value.length);
  }

  /** A row without links. */
  int create(byte[] entry, byte[] value) {
    int row = cells.take(ENTRY + entry.length + value.length);
    cells.countContent(entry.length + value.length);
    int start = cells.start(row);
    cells
        .slab(row)
        .putLong(start + LEFT, Cells.NONE)
        .putLong(start + PARENT, Cells.NONE)
        .putChar(start + ENTRY_LENGTH, (char) entry.length)
        .putChar(start + VALUE_LENGTH, (char) value.length)
        .put(start + ENTRY, entry)
        .put(start + ENTRY + entry.length, value);
    return row;
  }

  void free(int row) {
    cells.countContent(-bytes(row));
    cells.free(row, ENTRY + bytes(row));
  }

  int link(int row, int link) {
    return cells.getInt(row, link);
  }

  /** Brings the start of a row's entry into the cache. */
  int touch(int row) {
    return cells.getInt(row, ENTRY_LENGTH) + cells.getInt(row, ENTRY + Long.BYTES);
  }

  void setLink(int row, int link, int to) {
    cells.putInt(row, link, to);
  }

  /** Of its entry and its value together. */
  int bytes(int row) {
    return length(row, ENTRY_LENGTH) + length(row, VALUE_LENGTH);
  }

  int footprint(int row) {
    return Cells.footprint(ENTRY + bytes(row));
  }

  long writer(int row) {
    return cells.slab(row).getLong(valueStart(row) - Long.BYTES);
  }

  int counter(int row) {
    return cells.slab(row).getInt(valueStart(row)) & Integer.MAX_VALUE;
  }

  byte[] entry(int row) {
    byte[] entry = new byte[length(row, ENTRY_LENGTH)];
    cells.slab(row).get(cells.start(row) + ENTRY, entry);
    return entry;
  }

  byte[] value(int row) {
    byte[] value = new byte[length(row, VALUE_LENGTH)];
    cells.slab(row).get(valueStart(row), value);
    return value;
  }

  /** Orders some bytes against a row's entry, as unsigned. */
  int compare(byte[] bytes, int row) {
    int length = length(row, ENTRY_LENGTH);
    int order = compareFirst(Math.min(bytes.length, length), bytes, row);
    return order != 0 ? order : bytes.length - length;
  }

  /** Whether a row's entry begins with the first {@code length} of some bytes. */
  boolean startsWith(int row, byte[] bytes, int length) {
    return length(row, ENTRY_LENGTH) >= length && compareFirst(length, bytes, row) == 0;
  }

  private int compareFirst(int common, byte[] bytes, int row) {
    ByteBuffer slab = cells.slab(row);
    int start = cells.start(row) + ENTRY;
    int at = 0;
    for (; at + Long.BYTES <= common; at += Long.BYTES) {
      long ours = (long) LONGS.get(bytes, at);
      long theirs = slab.getLong(start + at);
      if (ours != theirs) {
        return Long.compareUnsigned(ours, theirs);
      }
    }
    for (; at < common; at++) {
      int order = Byte.compareUnsigned(bytes[at], slab.get(start + at));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  private int valueStart(int row) {
    return cells.start(row) + ENTRY + length(row, ENTRY_LENGTH);
  }

  private int length(int row, int field) {
    return cells.slab(row).getChar(cells.start(row) + field);
  }
}
