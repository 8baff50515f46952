package dev.troupe.log.store;

import dev.troupe.state.disk.Volumes.Range;
import java.nio.ByteBuffer;

/**
 * Where the payloads of one run lie.
 *
 * @param checksum their CRC32C
 */
record Extent(int volume, int offset, int length, int checksum) {
  static final int MOST_BYTES = 3 * Packing.MOST_BYTES + Integer.BYTES;

  static Extent read(ByteBuffer in) {
    return new Extent(Packing.getInt(in), Packing.getInt(in), Packing.getInt(in), in.getInt());
  }

  void put(ByteBuffer out) {
    Packing.put(out, volume);
    Packing.put(out, offset);
    Packing.put(out, length);
    out.putInt(checksum);
  }

  Range range() {
    return new Range(offset, length);
  }
}
