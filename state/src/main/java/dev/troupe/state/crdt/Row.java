package dev.troupe.state.crdt;

import dev.troupe.process.Bytes;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One write to one place under a key. Its dot is {@code (writer, counter)}, unique in the key's
 * shard. Where a writer has several at one place, readers heed the latest.
 *
 * @param place the key's type and the path within it; see {@link Places}
 * @param stamp an encoded {@link Stamp} if an entity wrote it, and otherwise empty
 */
public record Row(String key, Bytes place, long writer, int counter, Bytes value, Bytes stamp) {
  private static final int DOT_BYTES = Long.BYTES + Integer.BYTES;

  /** A row without a stamp. */
  public Row(String key, Bytes place, long writer, int counter, Bytes value) {
    this(key, place, writer, counter, value, Bytes.EMPTY);
  }

  /** The same row, as written by an entity. */
  public Row stamped(Stamp by) {
    return new Row(key, place, writer, counter, value, by.encode());
  }

  /** The same row, as written by an entity's {@code set}. */
  public Row stamped(Stamp by, @Nullable Lineage lineage) {
    return lineage == null
        ? stamped(by)
        : new Row(key, place, writer, counter, value, by.encode(lineage));
  }

  /** Whether an entity wrote it. */
  public boolean isStamped() {
    return stamp.length() > 0;
  }

  /**
   * Whether an earlier row at the same place may be removed in favour of this one. That is so only
   * if every {@link Fence} that covers this row covers that one too: all writers on a node share
   * its dots, and an entity's fence must not take another writer's add away.
   */
  public boolean standsFor(Row earlier) {
    return earlier.writer == writer
        && earlier.counter < counter
        && (!isStamped()
            || (earlier.isStamped()
                && Stamp.of(earlier).entity() == Stamp.of(this).entity()
                && Stamp.of(earlier).token() <= Stamp.of(this).token()));
  }

  /** Where the row sorts among those of its key. */
  public Bytes position() {
    return Places.withNumber(place, writer);
  }

  /** The same fact at a position of its own, just after the one that it gives up to a later row. */
  public Row displaced() {
    return new Row(key, Places.withNumber(position(), counter), writer, counter, value, stamp);
  }

  /** What readers heed: each writer's latest row at each place, as it was written. */
  public static List<Row> latest(List<Row> rows) {
    boolean anyDisplaced = false;
    for (int i = 0; i < rows.size() && !anyDisplaced; i++) {
      anyDisplaced = rows.get(i).isDisplaced();
    }
    if (!anyDisplaced) {
      return rows;
    }
    var latest = new LinkedHashMap<Bytes, Row>();
    for (Row each : rows) {
      Row row = each.asWritten();
      latest.merge(row.position(), row, (one, other) -> one.counter > other.counter ? one : other);
    }
    return List.copyOf(latest.values());
  }

  /** No other place ends in the row's own dot, since a writer's id is random and private. */
  private boolean isDisplaced() {
    int at = place.length() - 2 * Long.BYTES;
    return at > 0
        && place.get(at + Long.BYTES - 1) == (byte) writer
        && place.asBuffer().getLong(at) == writer
        && place.asBuffer().getLong(at + Long.BYTES) == counter;
  }

  /** The row at the place where it was written, even if it has been displaced since. */
  public Row asWritten() {
    if (!isDisplaced()) {
      return this;
    }
    Bytes written = Bytes.copyOf(place.toArray(), 0, place.length() - 2 * Long.BYTES);
    return new Row(key, written, writer, counter, value, stamp);
  }

  /** Its size, without framing. */
  public int bytes() {
    return key.length() + place.length() + DOT_BYTES + value.length() + stamp.length();
  }

  /** The size of many. */
  public static int bytes(List<Row> rows) {
    int bytes = 0;
    for (int i = 0; i < rows.size(); i++) {
      bytes += rows.get(i).bytes();
    }
    return bytes;
  }

  /** Enough of this row to tell it from all others, and who wrote it. */
  public Row withoutValue() {
    return new Row(key, place, writer, counter, Bytes.EMPTY, stamp);
  }

  /** Whether a writer's rows last only as long as the start of the node that wrote them. */
  public static boolean isEphemeral(long writer) {
    return (writer & 1) != 0;
  }
}
