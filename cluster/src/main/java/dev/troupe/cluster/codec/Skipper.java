package dev.troupe.cluster.codec;

/** Passes over values that this node has no field for, without making or looking up anything. */
final class Skipper {
  private Skipper() {}

  /** Passes over what follows a kind. */
  static void skip(int kind, Input in, int depth) {
    switch (kind) {
      case ValueKind.NULL, ValueKind.FALSE, ValueKind.TRUE -> {}
      case ValueKind.BYTE,
          ValueKind.SHORT,
          ValueKind.CHARACTER,
          ValueKind.INTEGER,
          ValueKind.LONG,
          ValueKind.WHOLE ->
          in.readVarint();
      case ValueKind.DEFAULT -> in.readByte();
      case ValueKind.FLOAT -> in.readInt();
      case ValueKind.DOUBLE, ValueKind.ENUM -> in.readLong();
      case ValueKind.RECORD -> {
        in.readInt();
        skipFields(in, depth);
      }
      case ValueKind.PID, ValueKind.REPLY_PID -> {
        in.advance((kind == ValueKind.PID ? 2 : 3) * Long.BYTES);
        in.advance(in.readCount());
      }
      case ValueKind.OPTIONAL, ValueKind.LIST, ValueKind.SET ->
          skipValues(in.readCount(), in, depth);
      case ValueKind.MAP -> skipValues(2L * in.readCount(), in, depth);
      default -> {
        if (kind < ValueKind.FIRST_SIZED) {
          throw ValueReaders.unknown(kind);
        }
        in.advance(in.readCount());
      }
    }
  }

  /** Passes over the rest of a record. */
  static void skipFields(Input in, int depth) {
    while (!ValueKind.isEnd(in.peekByte())) {
      skip(in.readInt() & 0xFF, in, ValueReaders.deeper(depth));
    }
    in.readByte();
  }

  private static void skipValues(long count, Input in, int depth) {
    for (long index = 0; index < count; index++) {
      skip(in.readByte(), in, ValueReaders.deeper(depth));
    }
  }
}
