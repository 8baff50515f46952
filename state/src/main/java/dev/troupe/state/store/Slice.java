package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import java.util.List;

/**
 * Some of the rows within a place, in order.
 *
 * @param next the position from which to go on, or empty if there are no more
 * @param otherType what the key holds if it does not hold the place's type, or else empty
 * @param count if that was asked for. It includes the rows that were only counted
 */
public record Slice(List<Row> rows, Bytes next, String otherType, PlaceCount count) {
  /** Nothing at all. */
  public static final Slice EMPTY = new Slice(List.of(), Bytes.EMPTY, "");

  /** Makes the rows immutable. */
  public Slice {
    rows = List.copyOf(rows);
  }

  /** With no count. */
  public Slice(List<Row> rows, Bytes next, String otherType) {
    this(rows, next, otherType, PlaceCount.NONE);
  }

  /**
   * The same with its count. It goes on after its last row's child of the scope, so that no child
   * is counted twice.
   */
  public Slice counted(Bytes scope) {
    Bytes after =
        hasMore() ? Places.after(Places.childToward(rows.getLast().place(), scope.length())) : next;
    return new Slice(rows, after, otherType, PlaceCount.of(rows, scope));
  }

  /** Whether there are rows after these. */
  public boolean hasMore() {
    return next.length() > 0;
  }

  /** The same stretch, with only some of its rows. */
  public Slice withRows(List<Row> some) {
    return new Slice(some, next, otherType, count);
  }
}
