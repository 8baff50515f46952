package dev.troupe.topics.reader;

import dev.troupe.topics.Position;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One reader's cursors by topic, in a flat table, since a node has some for each of its sessions.
 */
public final class Cursors {
  /** Open addressing. Its length is a power of two, and at least one cell is empty. */
  private @Nullable Cursor[] cells = new Cursor[2];

  private int size;

  public @Nullable Cursor get(String topic) {
    return get(topic, null);
  }

  /** The same, but quicker with a {@code hint}: a position in that topic spares comparing names. */
  public @Nullable Cursor get(String topic, @Nullable Position hint) {
    int mask = cells.length - 1;
    for (int cell = topic.hashCode() & mask; ; cell = (cell + 1) & mask) {
      Cursor found = cells[cell];
      if (found == null
          || (hint != null && found.isInEpochOf(hint))
          || found.topic().equals(topic)) {
        return found;
      }
    }
  }

  /** For a topic that has none. */
  public void add(Cursor cursor) {
    if (++size > cells.length * 3 / 4) {
      rebuild(all(), cells.length * 2);
    }
    insert(cursor);
  }

  public void remove(String topic) {
    List<Cursor> rest = all().stream().filter(cursor -> !cursor.topic().equals(topic)).toList();
    size = rest.size();
    rebuild(rest, cells.length);
  }

  public List<Cursor> all() {
    return Arrays.stream(cells).filter(Objects::nonNull).toList();
  }

  private void rebuild(List<Cursor> cursors, int length) {
    cells = new Cursor[length];
    cursors.forEach(this::insert);
  }

  private void insert(Cursor cursor) {
    int mask = cells.length - 1;
    int cell = cursor.topic().hashCode() & mask;
    while (cells[cell] != null) {
      cell = (cell + 1) & mask;
    }
    cells[cell] = cursor;
  }
}
