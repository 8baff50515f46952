package dev.troupe.state.memory;

import static dev.troupe.state.memory.Cells.NONE;
import static dev.troupe.state.memory.RowCells.LEFT;
import static dev.troupe.state.memory.RowCells.PARENT;
import static dev.troupe.state.memory.RowCells.RIGHT;

/**
 * Keeps rows in the order of their entries, in treaps that are known by their roots. A row's
 * priority is a hash of its cell's number, so it takes no room and does not depend on what is
 * written.
 */
final class EntryOrder {
  private final RowCells rows;

  EntryOrder(RowCells rows) {
    this.rows = rows;
  }

  /** The first row whose entry is not before {@code bytes}. */
  int ceiling(int root, byte[] bytes) {
    int found = NONE;
    for (int row = root; row != NONE; ) {
      boolean isCandidate = rows.compare(bytes, row) <= 0;
      found = isCandidate ? row : found;
      row = rows.link(row, isCandidate ? LEFT : RIGHT);
    }
    return found;
  }

  /** The row that follows. */
  int next(int from) {
    int row = rows.link(from, RIGHT);
    if (row != NONE) {
      while (rows.link(row, LEFT) != NONE) {
        row = rows.link(row, LEFT);
      }
      return row;
    }
    int child = from;
    row = rows.link(child, PARENT);
    while (row != NONE && rows.link(row, RIGHT) == child) {
      child = row;
      row = rows.link(child, PARENT);
    }
    return row;
  }

  /** Adds a row that has no links yet, and whose entry no other has. Returns the root. */
  int add(int root, int row, byte[] entry) {
    int parent = NONE;
    int side = LEFT;
    for (int below = root; below != NONE; below = rows.link(parent, side)) {
      parent = below;
      side = rows.compare(entry, parent) < 0 ? LEFT : RIGHT;
    }
    attach(parent, side, row);
    while (parent != NONE && priority(row) > priority(parent)) {
      lift(row);
      parent = rows.link(row, PARENT);
    }
    return parent == NONE ? row : root;
  }

  /** Takes a row out, and returns the root of the rest. */
  int remove(int root, int row) {
    int newRoot = root;
    int left = rows.link(row, LEFT);
    int right = rows.link(row, RIGHT);
    while (left != NONE && right != NONE) {
      int child = priority(left) > priority(right) ? left : right;
      lift(child);
      newRoot = newRoot == row ? child : newRoot;
      left = rows.link(row, LEFT);
      right = rows.link(row, RIGHT);
    }
    int child = left == NONE ? right : left;
    replace(row, child);
    return newRoot == row ? child : newRoot;
  }

  /** Rotates a row above its parent. */
  private void lift(int row) {
    int parent = rows.link(row, PARENT);
    int side = sideOf(parent, row);
    int otherSide = side == LEFT ? RIGHT : LEFT;
    replace(parent, row);
    attach(parent, side, rows.link(row, otherSide));
    attach(row, otherSide, parent);
  }

  private void replace(int old, int row) {
    int parent = rows.link(old, PARENT);
    attach(parent, parent == NONE ? LEFT : sideOf(parent, old), row);
  }

  private int sideOf(int parent, int child) {
    return rows.link(parent, LEFT) == child ? LEFT : RIGHT;
  }

  private void attach(int parent, int side, int child) {
    if (parent != NONE) {
      rows.setLink(parent, side, child);
    }
    if (child != NONE) {
      rows.setLink(child, PARENT, parent);
    }
  }

  /** The finalizer of MurmurHash3. */
  private static int priority(int row) {
    int hash = (row ^ (row >>> 16)) * 0x85ebca6b;
    hash = (hash ^ (hash >>> 13)) * 0xc2b2ae35;
    return hash ^ (hash >>> 16);
  }
}
