package dev.troupe.cluster.codec;

import java.nio.ByteBuffer;
import java.util.function.ToIntFunction;

/** Unsigned numbers in seven bits a byte, the lowest first (LEB128). They are stored on disks. */
public final class Varints {
  /** The most that one number takes. */
  public static final int MAX_BYTES = 10;

  private Varints() {}

  /** Writes one at {@code start}, and returns the index after it. */
  public static int write(long number, byte[] bytes, int start) {
    int at = start;
    long rest = number;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
    return at + 1;
  }

  /** How many bytes one takes. */
  public static int lengthOf(long number) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(number | 1), 7);
  }

  /** Reads one that was written from an int. */
  public static int read(ByteBuffer in) {
    return (int) read(in, ByteBuffer::get);
  }

  static <S> long read(S source, ToIntFunction<S> nextByte) {
    long number = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = nextByte.applyAsInt(source);
      number |= (long) (next & 0x7F) << shift;
      if ((next & 0x80) == 0) {
        return number;
      }
    }
    throw new DecodeException("A number is longer than 64 bits");
  }
}
