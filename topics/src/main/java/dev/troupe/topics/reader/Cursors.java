package dev.troupe.topics.reader;

import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One reader's cursors by topic. A node has a reader for each of its sessions, so this is a
 * superclass, the cursors are their own list, and only a reader of many has a hash table.
 */
public abstract class Cursors {
  private static final int LONGEST_CHAIN = 4;

  /** The only chain, as long as there are no buckets. */
  private @Nullable Cursor first;

  private @Nullable Cursor @Nullable [] buckets;

  protected final @Nullable Cursor cursorOf(String topic) {
    Cursor found = chainOf(topic);
    while (found != null && !found.topic().equals(topic)) {
      found = found.next;
    }
    return found;
  }

  /** The topic's cursor if it is in this position's epoch. That spares comparing names. */
  public final @Nullable Cursor cursorAt(String topic, Position position) {
    Cursor found = chainOf(topic);
    while (found != null && !found.isInEpochOf(position)) {
      found = found.next;
    }
    return found;
  }

  /** For a topic that has none. */
  protected final void addCursor(Cursor cursor) {
    link(cursor);
    int length = 0;
    for (Cursor each = cursor; each != null; each = each.next) {
      length++;
    }
    if (length > LONGEST_CHAIN) {
      rebuild(cursors());
    }
  }

  protected final void removeCursor(String topic) {
    List<Cursor> rest = cursors();
    rest.remove(cursorOf(topic));
    rebuild(rest);
  }

  /** A new list. After a fault every reader asks for it, so it does without streams. */
  protected final List<Cursor> cursors() {
    var all = new ArrayList<Cursor>(LONGEST_CHAIN);
    addChain(first, all);
    for (int index = 0; buckets != null && index < buckets.length; index++) {
      addChain(buckets[index], all);
    }
    return all;
  }

  private void rebuild(List<Cursor> all) {
    first = null;
    buckets = all.size() > LONGEST_CHAIN ? new Cursor[2 * Integer.highestOneBit(all.size())] : null;
    all.reversed().forEach(this::link);
  }

  private void link(Cursor cursor) {
    cursor.next = chainOf(cursor.topic());
    if (buckets == null) {
      first = cursor;
    } else {
      buckets[cursor.topic().hashCode() & (buckets.length - 1)] = cursor;
    }
  }

  private @Nullable Cursor chainOf(String topic) {
    return buckets == null ? first : buckets[topic.hashCode() & (buckets.length - 1)];
  }

  private static void addChain(@Nullable Cursor start, List<Cursor> all) {
    for (Cursor cursor = start; cursor != null; cursor = cursor.next) {
      all.add(cursor);
    }
  }
}
