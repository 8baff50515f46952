package dev.troupe.log.store;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.process.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Writes into an array that is used again. A <em>packed</em> number is one of the {@link Varints}.
 * It makes its room once, and has no limit of size, unlike the codec's output.
 */
final class PackedOutput {
  static final int MOST_BYTES_A_NUMBER = Varints.MAX_BYTES;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final int MOST_BYTES_KEPT = 1 << 20;

  private byte[] bytes = {};
  private int at;

  /** Begins anew, with room for so many bytes. */
  PackedOutput begin(int mostBytes) {
    if (bytes.length < mostBytes || bytes.length > Math.max(mostBytes, MOST_BYTES_KEPT)) {
      bytes = new byte[mostBytes];
    }
    at = 0;
    return this;
  }

  byte[] toArray() {
    return Arrays.copyOf(bytes, at);
  }

  Bytes toBytes() {
    return Bytes.copyOf(bytes, 0, at);
  }

  /** Has a buffer's writer put the next bytes. */
  void through(Consumer<ByteBuffer> writer) {
    ByteBuffer out = ByteBuffer.wrap(bytes).position(at);
    writer.accept(out);
    at = out.position();
  }

  PackedOutput put(int oneByte) {
    bytes[at++] = (byte) oneByte;
    return this;
  }

  PackedOutput putInt(int value) {
    INTS.set(bytes, at, value);
    at += Integer.BYTES;
    return this;
  }

  PackedOutput putLong(long value) {
    LONGS.set(bytes, at, value);
    at += Long.BYTES;
    return this;
  }

  PackedOutput putPacked(long value) {
    at = Varints.write(value, bytes, at);
    return this;
  }

  /** For one that is as often just below 0 as above. */
  PackedOutput putSigned(long value) {
    return putPacked(value << 1 ^ value >> (Long.SIZE - 1));
  }

  /** After their length. */
  PackedOutput putBytes(Bytes some) {
    putPacked(some.length());
    some.copyTo(bytes, at);
    at += some.length();
    return this;
  }

  /** Without their length. */
  PackedOutput putAll(byte[] source, int from, int length) {
    System.arraycopy(source, from, bytes, at, length);
    at += length;
    return this;
  }

  PackedOutput putAll(PackedOutput other) {
    return putAll(other.bytes, 0, other.at);
  }
}
