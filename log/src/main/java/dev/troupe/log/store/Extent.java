package dev.troupe.log.store;

import dev.troupe.state.disk.Volumes.Range;
import java.util.zip.CRC32C;

/**
 * Where the payloads of one run lie, and its {@link BlockSums}.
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

  /** Whether those are its bytes. */
  boolean matches(byte[] bytes) {
    return checksumOf(bytes, 0, bytes.length) == checksum;
  }

  static int checksumOf(byte[] bytes, int from, int length) {
    var sum = new CRC32C();
    sum.update(bytes, from, length);
    return (int) sum.getValue();
  }

  Range range() {
    return new Range(offset, length);
  }
}
