package dev.troupe.topics.log;

import java.util.Objects;

/**
 * For a run of consecutive offsets: where each message is stored, its length, and when it expires.
 * It has a fixed capacity. A topic with a steady rate keeps its array, since the collector would
 * have to copy each new one in a pause.
 */
final class OffsetIndex {
  private static final int HANDLE = 0;
  private static final int EXPIRY = 1;
  private static final int LENGTH = 2;
  private static final int COLUMNS = 3;

  private long first;
  private final int capacity;
  private final long[] rows;
  private int count;

  /** With room for {@code capacity} offsets from {@code first} on. */
  OffsetIndex(long first, int capacity) {
    this.first = first;
    this.capacity = capacity;
    rows = new long[capacity * COLUMNS];
  }

  int capacity() {
    return capacity;
  }

  boolean isFull() {
    return count == capacity;
  }

  void add(long handle, int length, long expiresAt) {
    int row = count++;
    rows[row * COLUMNS + HANDLE] = handle;
    rows[row * COLUMNS + LENGTH] = length;
    rows[row * COLUMNS + EXPIRY] = expiresAt;
  }

  /** Takes the rows that {@code source}, which may be this index, has from an offset on. */
  void refill(OffsetIndex source, long offset) {
    int dropped = (int) Math.clamp(offset - source.first, 0L, source.count);
    count = source.count - dropped;
    first = offset;
    System.arraycopy(source.rows, dropped * COLUMNS, rows, 0, count * COLUMNS);
  }

  long handle(long offset) {
    return rows[cell(offset, HANDLE)];
  }

  int length(long offset) {
    return (int) rows[cell(offset, LENGTH)];
  }

  long expiresAt(long offset) {
    return rows[cell(offset, EXPIRY)];
  }

  private int cell(long offset, int column) {
    return (int) Objects.checkIndex(offset - first, count) * COLUMNS + column;
  }
}
