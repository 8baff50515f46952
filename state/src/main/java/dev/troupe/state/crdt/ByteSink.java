package dev.troupe.state.crdt;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.process.Bytes;
import java.util.Arrays;

/** A growing array of bytes to write to. Unlike a {@code ByteArrayOutputStream} it has no lock. */
public final class ByteSink {
  private byte[] bytes = new byte[32];
  private int size;

  /** How many bytes have been written. */
  public int size() {
    return size;
  }

  /** Writes a natural number, for {@link Varints#read}. */
  public ByteSink writeVarint(int number) {
    reserve(Varints.MAX_BYTES);
    size = Varints.write(number, bytes, size);
    return this;
  }

  /** Writes eight bytes, the highest first. */
  public ByteSink writeLong(long number) {
    reserve(Long.BYTES);
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[size++] = (byte) (number >>> shift);
    }
    return this;
  }

  /** Writes some bytes as they are. */
  public ByteSink write(byte[] more) {
    reserve(more.length);
    System.arraycopy(more, 0, bytes, size, more.length);
    size += more.length;
    return this;
  }

  /** Writes some bytes as they are. */
  public ByteSink write(Bytes more) {
    reserve(more.length());
    more.copyTo(bytes, size);
    size += more.length();
    return this;
  }

  /** All that was written. */
  public Bytes toBytes() {
    return size == 0 ? Bytes.EMPTY : Bytes.copyOf(bytes, 0, size);
  }

  /** All that was written. It then starts again from nothing. */
  public byte[] take() {
    byte[] taken = Arrays.copyOf(bytes, size);
    size = 0;
    return taken;
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
    }
  }
}
