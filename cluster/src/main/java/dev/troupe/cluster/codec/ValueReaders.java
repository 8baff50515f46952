package dev.troupe.cluster.codec;

import dev.troupe.process.message.Messages;
import org.jspecify.annotations.Nullable;

/** Finds the reader for a value by its kind. */
final class ValueReaders {
  private ValueReaders() {}

  /** Reads a value of the expected type, or null. */
  static @Nullable Object read(Input in, Expected expected, Codec codec, int depth) {
    return readChecked(in.readByte(), in, expected, codec, depth);
  }

  /** The same for what follows a kind. */
  static @Nullable Object readChecked(
      int kind, Input in, Expected expected, Codec codec, int depth) {
    Object value = read(kind, in, expected, codec, depth);
    return value == null || expected.type().isInstance(value)
        ? value
        : expected.check(in.isStored ? SpecialCollections.as(expected.type(), value) : value);
  }

  /** Reads what follows a kind. Only the elements are checked against {@code expected}. */
  static @Nullable Object read(int kind, Input in, Expected expected, Codec codec, int depth) {
    return switch (kind) {
      case ValueKind.NULL -> null;
      case ValueKind.RECORD, ValueKind.ENUM ->
          codec.registry.get(in.readInt()).read(kind, in, expected, codec, depth);
      case ValueKind.PID, ValueKind.REPLY_PID -> codec.pids.read(kind, in);
      case ValueKind.OPTIONAL -> Containers.readOptional(in, expected, codec, deeper(depth));
      case ValueKind.LIST -> Containers.readList(in, expected, codec, deeper(depth));
      case ValueKind.SET -> Containers.readSet(in, expected, codec, deeper(depth));
      case ValueKind.MAP -> Containers.readMap(in, expected, codec, deeper(depth));
      case ValueKind.WHOLE -> expected.whole(in.readSigned());
      case ValueKind.BYTE, ValueKind.SHORT, ValueKind.INTEGER, ValueKind.LONG ->
          expected.isWhole() ? expected.whole(in.readSigned()) : Scalars.read(kind, in);
      default -> Scalars.read(kind, in);
    };
  }

  static int deeper(int depth) {
    if (depth >= Messages.MAX_DEPTH) {
      throw new DecodeException("A value is nested more than " + Messages.MAX_DEPTH + " deep");
    }
    return depth + 1;
  }

  static DecodeException unknown(int kind) {
    return new DecodeException("There is no value of kind " + kind);
  }
}
