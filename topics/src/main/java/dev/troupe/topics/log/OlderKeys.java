package dev.troupe.topics.log;

import java.util.ArrayList;
import java.util.Arrays;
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
    boolean isSealed;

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

    boolean isFull() {
      return isSealed || size >= count() / 4 * 3;
    }

    KeyCursor cursor() {
      var hashes = new long[size];
      int found = 0;
      for (int cell = 0; cell < cells.length; cell += 2) {
        if (cells[cell] != 0) {
          hashes[found++] = cells[cell];
        }
      }
      int end = found;
      Arrays.sort(hashes, 0, end);
      return new KeyCursor() {
        private int next;

        @Override
        boolean advance() {
          if (next == end) {
            return false;
          }
          hash = hashes[next++];
          offset = cells[cellOf(hash) + 1];
          return true;
        }
      };
    }
  }

  /** Tables that change no more, so any thread may read them. */
  public static final class Sealed {
    private final List<Table> tables = new ArrayList<>();
    private int size;

    private Sealed() {}

    public int size() {
      return size;
    }

    public List<KeyCursor> cursors() {
      return tables.stream().map(Table::cursor).toList();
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
    if (tables.isEmpty() || tables.getLast().isFull()) {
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

  /** Seals the oldest tables, until those have enough keys. It goes on finding them. */
  public Sealed sealOldest(int enough) {
    var sealed = new Sealed();
    for (Table table : tables) {
      if (sealed.size < enough) {
        table.isSealed = true;
        sealed.tables.add(table);
        sealed.size += table.size;
      }
    }
    return sealed;
  }

  /** Frees tables whose keys are now kept elsewhere. */
  public void remove(Sealed sealed) {
    for (Table table : sealed.tables) {
      if (tables.remove(table)) {
        bytes -= (long) table.count() * CELL_BYTES;
      }
    }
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
