package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * How many of the places just below a scope have rows within them, as the elements of a set do.
 *
 * @param checksum tells equal numbers of different places apart
 */
public record PlaceCount(int places, long checksum) {
  public static final PlaceCount NONE = new PlaceCount(0, 0);

  /** The rows must be in order. */
  public static PlaceCount of(List<Row> rows, Bytes scope) {
    int places = 0;
    long checksum = 0;
    Bytes last = Bytes.EMPTY;
    for (Row row : rows) {
      Bytes child = Places.childToward(row.place(), scope.length());
      if (!child.equals(last)) {
        last = child;
        var crc = new CRC32C();
        crc.update(child.toArray());
        places++;
        checksum += crc.getValue() * crc.getValue(); // A plain CRC is too linear to be summed.
      }
    }
    return new PlaceCount(places, checksum);
  }

  PlaceCount minus(PlaceCount other) {
    return new PlaceCount(places - other.places, checksum - other.checksum);
  }

  public PlaceCount plus(PlaceCount other) {
    return new PlaceCount(places + other.places, checksum + other.checksum);
  }
}
