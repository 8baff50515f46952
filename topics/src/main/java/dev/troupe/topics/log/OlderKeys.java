package dev.troupe.topics.log;

import java.util.ArrayList;
import java.util.List;

/**
 * The hashes of a topic's stored keys, each with its message's offset, at about 24 bytes a key. It
 * grows and shrinks by whole tables, so no step takes long however many it has. Not thread-safe.
 */
public final class OlderKeys {
  private static final int FEWEST_CELLS = 16;
  private static final int MOST_CELLS = 1 << 16;
  private static final int CELL_BYTES = 2 * Long.BYTES;

  /** A hash table with open addressing. A cell is a hash and an offset, and no hash is 0. */
  private static final class Table {
    final long[] cells;
    int size;
    long highest;

    Table(int count) {
      cells = new long[2 * count];
    }

    int count() {
      return cells.length / 2;
    }

    /** Where the cell that has this hash begins, or the empty one where it belongs. */
    int cellOf(long hash) {
      int mask = cells.length - 2;
      int cell = (int) (hash >>> Integer.SIZE) & mask;
      while (cells[cell] != 0 && cells[cell] != hash) {
        cell = (cell + 2) & mask;
      }
      return cell;
    }
  }

  private final List<Table> tables = new ArrayList<>();
  private long bytes;
  private long droppedThrough;

  public long bytes() {
    return bytes;
  }

  /** It has every key that it was given with an offset above this. */
  public long droppedThrough() {
    return droppedThrough;
  }

  /** The hash is a {@link KeyHash}, and the offsets may come in any order. */
  public void add(long hash, long offset) {
    if (hash == KeyHash.NO_KEY) {
      return;
    }
    if (tables.isEmpty() || tables.getLast().size >= tables.getLast().count() / 4 * 3) {
      long wanted = Math.clamp(bytes / CELL_BYTES / 2, FEWEST_CELLS, MOST_CELLS);
      tables.add(new Table(Integer.highestOneBit((int) wanted)));
      bytes += (long) tables.getLast().count() * CELL_BYTES;
    }
    Table table = tables.getLast();
    int cell = table.cellOf(hash);
    table.cells[cell] = hash;
    table.cells[cell + 1] = offset;
    table.size++;
    table.highest = Math.max(table.highest, offset);
  }

  /** The offset of a message that has this key, or 0 if none has. */
  public long find(long hash) {
    for (Table table : tables) {
      long offset = table.cells[table.cellOf(hash) + 1];
      if (offset != 0) {
        return offset;
      }
    }
    return 0;
  }

  /** Frees the tables that have no offset above this one. */
  public void dropThrough(long offset) {
    for (var all = tables.iterator(); all.hasNext(); ) {
      Table table = all.next();
      if (table.highest <= offset) {
        all.remove();
        bytes -= (long) table.count() * CELL_BYTES;
        droppedThrough = Math.max(droppedThrough, table.highest);
      }
    }
  }
}
