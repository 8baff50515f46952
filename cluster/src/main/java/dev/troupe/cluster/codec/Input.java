package dev.troupe.cluster.codec;

import java.util.Objects;

/**
 * Reads what an {@link Output} wrote, for one thread at a time. Reading past the end throws {@link
 * DecodeException}.
 */
public final class Input {
  private static final byte[] NOTHING = {};

  /** While set, reading stops at a record whose code might take long. */
  boolean onlyPlain;

  /** While set, {@link SpecialCollections} are read too. */
  boolean isStored;

  /** The declared type of the innermost generic record that is being read. */
  Expected owner = Expected.ANYTHING;

  /** While set, a record's missing field holds a zero, and not its default argument. */
  boolean isKey;

  /** Rises whenever a Kotlin class is about to get a default argument. */
  int defaultArguments;

  private byte[] bytes = NOTHING;
  private int position;
  private int end;

  /** Starts over on a part of an array, which is not copied. */
  public Input wrap(byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    bytes = source;
    position = offset;
    end = offset + length;
    return this;
  }

  /** Reads other bytes in the same manner. */
  Input like(byte[] source) {
    Input other = new Input().wrap(source, 0, source.length);
    other.onlyPlain = onlyPlain;
    other.isStored = isStored;
    other.owner = owner;
    other.isKey = isKey;
    return other;
  }

  /** Lets go of the array. */
  public void release() {
    wrap(NOTHING, 0, 0);
  }

  /** How many bytes are left. */
  public int remaining() {
    return end - position;
  }

  /** The next byte, from 0 to 255. */
  public int readByte() {
    return bytes[advance(1)] & 0xFF;
  }

  /** The next 4 bytes. */
  public int readInt() {
    return (int) Output.INT.get(bytes, advance(Integer.BYTES));
  }

  /** The next 8 bytes. */
  public long readLong() {
    return (long) Output.LONG.get(bytes, advance(Long.BYTES));
  }

  /** The next varint. */
  public long readVarint() {
    return Varints.read(this, Input::readByte);
  }

  /** A varint that counts things of at least one byte each, which must all be here. */
  int readCount() {
    long count = readVarint();
    if (count < 0 || count > remaining()) {
      throw truncated();
    }
    return (int) count;
  }

  /** Passes over {@code length} bytes. */
  public void skip(int length) {
    advance(length);
  }

  long readSigned() {
    long zigzag = readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  int peekByte() {
    int next = readByte();
    position--;
    return next;
  }

  int peekInt() {
    int next = readInt();
    position -= Integer.BYTES;
    return next;
  }

  int peekIntAfterByte() {
    int start = advance(1 + Integer.BYTES);
    position = start;
    return (int) Output.INT.get(bytes, start + 1);
  }

  byte[] array() {
    return bytes;
  }

  /** Passes over {@code length} bytes, and returns where in the array they begin. */
  int advance(int length) {
    int start = position;
    if (length < 0 || length > end - start) {
      throw truncated();
    }
    position = start + length;
    return start;
  }

  private static DecodeException truncated() {
    return new DecodeException("The bytes end in the middle of a value");
  }
}
