package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Row;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * How many different places some rows have.
 *
 * @param checksum tells equal numbers of different places apart
 */
public record PlaceCount(int places, long checksum) {
  public static final PlaceCount NONE = new PlaceCount(0, 0);

  /** Of a slice's rows, without the place that it shares with the slice before {@code from}. */
  public static PlaceCount of(List<Row> rows, Bytes from) {
    int places = 0;
    long checksum = 0;
    Bytes last = Bytes.EMPTY;
    for (Row row : rows) {
      if (!row.place().equals(last) && row.place().compareTo(from) >= 0) {
        last = row.place();
        var crc = new CRC32C();
        crc.update(last.toArray());
        places++;
        checksum += crc.getValue() * crc.getValue(); // A plain CRC is too linear to be summed.
      }
    }
    return new PlaceCount(places, checksum);
  }

  public PlaceCount plus(PlaceCount other) {
    return new PlaceCount(places + other.places, checksum + other.checksum);
  }
}
