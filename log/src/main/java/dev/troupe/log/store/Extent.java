package dev.troupe.log.store;

import dev.troupe.state.disk.Volumes.Range;

/**
 * Where the payloads of one run lie.
 *
 * @param checksum their CRC32C
 */
record Extent(int volume, int offset, int length, int checksum) {
  static final int MOST_BYTES = 3 * PackedOutput.MOST_BYTES_A_NUMBER + Integer.BYTES;

  static Extent read(PackedInput in) {
    return new Extent(in.getCount(), in.getCount(), in.getCount(), in.getInt());
  }

  void put(PackedOutput out) {
    out.putPacked(volume);
    out.putPacked(offset);
    out.putPacked(length);
    out.putInt(checksum);
  }

  Range range() {
    return new Range(offset, length);
  }
}
