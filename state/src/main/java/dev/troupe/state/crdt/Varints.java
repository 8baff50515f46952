package dev.troupe.state.crdt;

import java.nio.ByteBuffer;

/** Natural numbers in seven bits a byte, as {@link ByteSink#writeVarint} writes them. */
public final class Varints {
  private Varints() {}

  /** Reads one. */
  public static int read(ByteBuffer in) {
    int number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      number |= (next & 0x7f) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }
}
