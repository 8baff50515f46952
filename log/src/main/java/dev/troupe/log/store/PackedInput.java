package dev.troupe.log.store;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.function.Function;

/** Reads what a {@link PackedOutput} has written. It checks only the bounds of the whole array. */
final class PackedInput {
  private final byte[] bytes;
  private int at;

  PackedInput(byte[] bytes, int at) {
    this.bytes = bytes;
    this.at = at;
  }

  int position() {
    return at;
  }

  /** Up to the array's end. */
  int remaining() {
    return bytes.length - at;
  }

  /** Has a buffer's reader take the next bytes. */
  <T> T through(Function<ByteBuffer, T> reader) {
    ByteBuffer in = ByteBuffer.wrap(bytes).position(at);
    T value = reader.apply(in);
    at = in.position();
    return value;
  }

  byte peek() {
    return bytes[at];
  }

  byte get() {
    return bytes[at++];
  }

  int getInt() {
    int value = (int) PackedOutput.INTS.get(bytes, at);
    at += Integer.BYTES;
    return value;
  }

  long getLong() {
    long value = (long) PackedOutput.LONGS.get(bytes, at);
    at += Long.BYTES;
    return value;
  }

  long getPacked() {
    int next = at;
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte part = bytes[next++];
      value |= (part & 0x7FL) << shift;
      if (part >= 0) {
        at = next;
        return value;
      }
    }
  }

  int getCount() {
    return (int) getPacked();
  }

  long getSigned() {
    long folded = getPacked();
    return folded >>> 1 ^ -(folded & 1);
  }

  Bytes getBytes() {
    int length = getCount();
    at += length;
    return length == 0 ? Bytes.EMPTY : Bytes.copyOf(bytes, at - length, length);
  }

  void skipBytes() {
    int length = getCount();
    at += length;
  }
}
