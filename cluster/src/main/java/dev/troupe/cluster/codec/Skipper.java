package dev.troupe.cluster.codec;

/** Passes over values that this node has no field for, without making or looking up anything. */
final class Skipper {
  private Skipper() {}

  /** Passes over what follows a kind. */
  static void skip(int kind, Input in, int depth) {
    switch (kind) {
      case Kind.NULL, Kind.FALSE, Kind.TRUE -> {}
      case Kind.BYTE, Kind.SHORT, Kind.CHARACTER, Kind.INTEGER, Kind.LONG, Kind.WHOLE ->
          in.readVarint();
      case Kind.DEFAULT -> in.readByte();
      case Kind.FLOAT -> in.readInt();
      case Kind.DOUBLE, Kind.ENUM -> in.readLong();
      case Kind.RECORD -> {
        in.readInt();
        skipFields(in, depth);
      }
      case Kind.PID, Kind.REPLY_PID -> {
        in.advance((kind == Kind.PID ? 2 : 3) * Long.BYTES);
        in.advance(in.readCount());
      }
      case Kind.OPTIONAL, Kind.LIST, Kind.SET -> skipValues(in.readCount(), in, depth);
      case Kind.MAP -> skipValues(2L * in.readCount(), in, depth);
      default -> {
        if (kind < Kind.FIRST_SIZED) {
          throw Readers.unknown(kind);
        }
        in.advance(in.readCount());
      }
    }
  }

  /** Passes over the rest of a record. */
  static void skipFields(Input in, int depth) {
    while (in.peekByte() != Kind.END) {
      skip(in.readInt() & 0xFF, in, Readers.deeper(depth));
    }
    in.readByte();
  }

  private static void skipValues(long count, Input in, int depth) {
    for (long index = 0; index < count; index++) {
      skip(in.readByte(), in, Readers.deeper(depth));
    }
  }
}
