package dev.troupe.tidewire.load;

import dev.troupe.tidewire.workload.Workload;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;

/**
 * The text of a post, as a function of one number, so that a client can carry it to another node.
 */
final class Payloads {
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  private Payloads() {}

  static String text(Workload.Range length, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int size = random.nextInt(length.min(), length.max() + 1);
    ByteBuffer bytes = ByteBuffer.allocate(size + Long.BYTES);
    for (int at = 0; at < size; at += Long.BYTES) {
      bytes.putLong(at, (random.nextLong() & 63 * EACH_BYTE) + '0' * EACH_BYTE);
    }
    return new String(bytes.array(), 0, size, StandardCharsets.ISO_8859_1);
  }
}
