package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The noted rows that this node has made under one key since some moment. Each link leads only to
 * later ones, so rows are kept no longer than the writes that began before them.
 */
final class Trail {
  private List<Row> rows = List.of();
  private @Nullable Trail next;

  /** Adds rows to the last link, and returns the new last one. */
  Trail extend(List<Row> made) {
    rows = made;
    next = new Trail();
    return next;
  }

  /** Whether any of the rows lies within a place. */
  boolean enters(Bytes place) {
    for (Trail link = this; link != null; link = link.next) {
      for (Row row : link.rows) {
        if (Places.isWithin(row.place(), place)) {
          return true;
        }
      }
    }
    return false;
  }
}
