package dev.troupe.state.fact;

import dev.troupe.process.Bytes;
import java.util.List;

/**
 * One write to one place under a key. Its dot is {@code (writer, counter)}, unique in the key's
 * shard. A writer's later row at the same place removes its earlier one.
 *
 * @param place the key's type and the path within it; see {@link Places}
 */
public record Row(String key, Bytes place, long writer, int counter, Bytes value) {
  private static final int DOT_BYTES = Long.BYTES + Integer.BYTES;

  /** Where the row sorts among those of its key. */
  public Bytes position() {
    return Places.withNumber(place, writer);
  }

  /** Its size, without framing. */
  public int bytes() {
    return key.length() + place.length() + DOT_BYTES + value.length();
  }

  /** The size of many. */
  public static int bytes(List<Row> rows) {
    int bytes = 0;
    for (Row row : rows) {
      bytes += row.bytes();
    }
    return bytes;
  }

  /** Enough of this row to tell it from all others. */
  public Row withoutValue() {
    return new Row(key, place, writer, counter, Bytes.EMPTY);
  }

  /** Whether a writer's rows last only as long as the start of the node that wrote them. */
  public static boolean isEphemeral(long writer) {
    return (writer & 1) != 0;
  }
}
