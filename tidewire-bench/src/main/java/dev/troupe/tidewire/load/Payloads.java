package dev.troupe.tidewire.load;

import dev.troupe.tidewire.workload.Workload;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * The text of a post, as a function of one number, so that a client can carry it to another node.
 */
final class Payloads {
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Payloads() {}

  static String text(Workload.Range length, long seed) {
    long state = HashCommon.murmurHash3(seed);
    int size =
        length.min() + (int) Math.unsignedMultiplyHigh(state, length.max() - length.min() + 1L);
    byte[] bytes = new byte[size + Long.BYTES];
    for (int at = 0; at < size; at += Long.BYTES) {
      WORDS.set(bytes, at, (HashCommon.murmurHash3(++state) & 63 * EACH_BYTE) + '0' * EACH_BYTE);
    }
    return new String(bytes, 0, size, StandardCharsets.ISO_8859_1);
  }
}
