package dev.troupe.log.store;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;

/** Numbers in seven bits a byte, the lowest first, so that small ones are short. */
final class Packing {
  static final int MOST_BYTES = 10;

  private Packing() {}

  static void put(ByteBuffer out, long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  static long get(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  static int getInt(ByteBuffer in) {
    return (int) get(in);
  }

  /** After their length. */
  static void put(ByteBuffer out, Bytes bytes) {
    put(out, bytes.length());
    LogLayout.putBare(out, bytes);
  }

  static Bytes getBytes(ByteBuffer in) {
    return LogLayout.bytes(in, getInt(in));
  }

  static void skipBytes(ByteBuffer in) {
    int length = getInt(in);
    in.position(in.position() + length);
  }

  /** For one that is as often just below 0 as above. */
  static void putSigned(ByteBuffer out, long value) {
    put(out, value << 1 ^ value >> (Long.SIZE - 1));
  }

  static long getSigned(ByteBuffer in) {
    long folded = get(in);
    return folded >>> 1 ^ -(folded & 1);
  }
}
