package dev.troupe.state.fact;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/** Natural numbers in seven bits a byte. */
public final class Varints {
  private Varints() {}

  /** Writes one. */
  public static void write(ByteArrayOutputStream out, int number) {
    int rest = number;
    for (; rest >= 0x80; rest >>>= 7) {
      out.write(rest | 0x80);
    }
    out.write(rest);
  }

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

  static void writeFixed(ByteArrayOutputStream out, long number) {
    out.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }
}
