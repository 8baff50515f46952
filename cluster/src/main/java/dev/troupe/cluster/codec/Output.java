package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/** A growing array of bytes, for one thread at a time. Reuse one to encode without garbage. */
public final class Output {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** The largest value, and room for an envelope around it. */
  private static final int MAX_BYTES = Codec.MAX_BYTES + (4 << 20);

  private static final int INITIAL_BYTES = 256;
  private static final int MAX_KEPT_BYTES = 1 << 20;

  private byte[] bytes;
  private int size;

  /** While this is set, fields that hold their default are left out. */
  boolean isBrief;

  /** Set while an element or a key of shared state is written. */
  boolean isKey;

  /**
   * Set by a part that the application's code reads, and by a collection, whose elements need not
   * be of their declared type. A value without such parts needs no {@link ReadBack}.
   */
  boolean mayReadOtherwise;

  /** With room for a small value. */
  public Output() {
    this(INITIAL_BYTES);
  }

  /** With room for so many bytes before it has to grow. */
  public Output(int room) {
    bytes = new byte[room];
  }

  /** Empties this, and lets go of the room that an unusually large message took. */
  public Output clear() {
    size = 0;
    if (bytes.length > MAX_KEPT_BYTES) {
      bytes = new byte[INITIAL_BYTES];
    }
    return this;
  }

  /** How many bytes have been written. */
  public int size() {
    return size;
  }

  /** The array whose first {@link #size} bytes are the content, until the next write. */
  public byte[] array() {
    return bytes;
  }

  /** A copy of the content. */
  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Appends the low 8 bits. */
  public Output writeByte(int value) {
    reserve(1)[size++] = (byte) value;
    return this;
  }

  /** Appends 4 bytes. */
  public Output writeInt(int value) {
    INT.set(reserve(Integer.BYTES), size, value);
    size += Integer.BYTES;
    return this;
  }

  /** Appends 8 bytes. */
  public Output writeLong(long value) {
    LONG.set(reserve(Long.BYTES), size, value);
    size += Long.BYTES;
    return this;
  }

  /** Appends 1 to 10 bytes; the fewer, the smaller the unsigned value. */
  public Output writeVarint(long value) {
    size = Varints.write(value, reserve(Varints.MAX_BYTES), size);
    return this;
  }

  /** Appends bytes as they are. */
  public Output write(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserve(length), size, length);
    size += length;
    return this;
  }

  /** Replaces 4 bytes that were written earlier. */
  public void overwriteInt(int position, int value) {
    INT.set(bytes, Objects.checkFromIndexSize(position, Integer.BYTES, size), value);
  }

  /** Drops all but the first {@code kept} bytes. */
  public void truncate(int kept) {
    size = Objects.checkIndex(kept, size + 1);
  }

  /** Appends the bytes as they are. */
  public void write(Bytes source) {
    source.copyTo(reserve(source.length()), size);
    size += source.length();
  }

  Output writeSigned(long value) {
    return writeVarint((value << 1) ^ (value >> 63));
  }

  /** The array, with room for {@code more} bytes after {@link #size}. */
  byte[] reserve(int more) {
    if (more > bytes.length - size) {
      grow(more);
    }
    return bytes;
  }

  /** Takes in bytes put straight into the array, or drops the last ones. */
  void resize(int newSize) {
    size = newSize;
  }

  private void grow(int more) {
    long needed = (long) size + more;
    if (needed > MAX_BYTES) {
      throw Codec.tooLarge();
    }
    long roomy = Math.max(needed + INITIAL_BYTES, 2L * bytes.length);
    bytes = Arrays.copyOf(bytes, (int) Math.min(roomy, MAX_BYTES));
  }
}
