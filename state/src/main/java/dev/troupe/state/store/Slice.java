package dev.troupe.state.store;

import dev.troupe.process.Bytes;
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

  /** The same stretch, which begins at {@code from}, with a count in place of its rows. */
  public Slice counted(Bytes from) {
    return new Slice(List.of(), next, otherType, PlaceCount.of(rows, from));
  }

  /** Whether some of its rows were only counted. */
  public boolean lacksRows() {
    return count.places() > 0 && count.places() > PlaceCount.of(rows, Bytes.EMPTY).places();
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
