package dev.troupe.state.memory;

import static dev.troupe.state.memory.Cells.NONE;
import static dev.troupe.state.memory.RowCells.NEXT_IN_BUCKET;

import java.util.function.IntConsumer;

/** Finds a row by its dot: a hash table whose chains run through the cells. */
final class DotIndex {
  private static final int ROWS_PER_BUCKET = 2;

  private final RowCells rows;
  private int[] buckets = new int[4];
  private int size;

  DotIndex(RowCells rows) {
    this.rows = rows;
  }

  int find(long writer, int counter) {
    int row = buckets[bucket(writer, counter)];
    while (row != NONE && (rows.counter(row) != counter || rows.writer(row) != writer)) {
      row = rows.link(row, NEXT_IN_BUCKET);
    }
    return row;
  }

  void add(int row) {
    if (++size > buckets.length * ROWS_PER_BUCKET) {
      grow();
    }
    chain(row);
  }

  void remove(int row) {
    size--;
    int bucket = bucket(rows.writer(row), rows.counter(row));
    int next = rows.link(row, NEXT_IN_BUCKET);
    int before = buckets[bucket];
    if (before == row) {
      buckets[bucket] = next;
      return;
    }
    while (rows.link(before, NEXT_IN_BUCKET) != row) {
      before = rows.link(before, NEXT_IN_BUCKET);
    }
    rows.setLink(before, NEXT_IN_BUCKET, next);
  }

  /** Frees the cell of every row. The index must not be used again. */
  void freeAll() {
    drain(buckets, rows::free);
  }

  private void grow() {
    int[] old = buckets;
    buckets = new int[old.length * 2];
    drain(old, this::chain);
  }

  private void drain(int[] chains, IntConsumer take) {
    for (int first : chains) {
      for (int row = first; row != NONE; ) {
        int next = rows.link(row, NEXT_IN_BUCKET);
        take.accept(row);
        row = next;
      }
    }
  }

  private void chain(int row) {
    int bucket = bucket(rows.writer(row), rows.counter(row));
    rows.setLink(row, NEXT_IN_BUCKET, buckets[bucket]);
    buckets[bucket] = row;
  }

  private int bucket(long writer, int counter) {
    long hash = (writer + counter) * 0x9e3779b97f4a7c15L;
    return (int) (hash >>> Integer.SIZE) & (buckets.length - 1);
  }
}
