package dev.troupe.cluster.codec;

import dev.troupe.process.message.Strings;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The encoding of strings. Every string comes back equal, even one that is not valid Unicode. */
final class Text {
  /** Up to this length, looking at each character costs less than asking how it is stored. */
  private static final int SHORT = 32;

  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private Text() {}

  static void write(Output out, String text) {
    int length = text.length();
    if (length <= SHORT && isAscii(text)) {
      writeLowBytes(out, text);
    } else if (Strings.isNarrow(text)) {
      int start = out.size();
      writeLowBytes(out, text);
      if (!isAscii(out.array(), out.size() - length, out.size())) {
        out.resize(start);
        Scalars.writeSized(out, ValueKind.UTF8, text.getBytes(StandardCharsets.UTF_8));
      }
    } else if (hasLoneSurrogate(text)) {
      ByteBuffer units = ByteBuffer.allocate(Math.min(length, Codec.MAX_BYTES) * Character.BYTES);
      units.asCharBuffer().put(text, 0, Math.min(length, Codec.MAX_BYTES));
      Scalars.writeSized(out, ValueKind.UTF16, units.array());
    } else {
      Scalars.writeSized(out, ValueKind.UTF8, text.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Reads what follows {@link ValueKind#UTF8}. */
  static String read(Input in) {
    int length = in.readCount();
    return new String(in.array(), in.advance(length), length, StandardCharsets.UTF_8);
  }

  @SuppressWarnings("deprecation") // It copies the low bytes, which is right for ASCII.
  private static void writeLowBytes(Output out, String text) {
    int length = text.length();
    out.writeByte(ValueKind.UTF8).writeVarint(length);
    text.getBytes(0, length, out.reserve(length), out.size());
    out.resize(out.size() + length);
  }

  private static boolean isAscii(byte[] bytes, int from, int to) {
    long bits = 0;
    int at = from;
    for (; at <= to - Long.BYTES; at += Long.BYTES) {
      bits |= (long) Output.LONG.get(bytes, at);
    }
    for (; at < to; at++) {
      bits |= bytes[at];
    }
    return (bits & HIGH_BITS) == 0;
  }

  private static boolean isAscii(String text) {
    int bits = 0;
    for (int index = 0; index < text.length(); index++) {
      bits |= text.charAt(index);
    }
    return bits < 0x80;
  }

  private static boolean hasLoneSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (!Character.isSupplementaryCodePoint(text.codePointAt(index))) {
          return true;
        }
        index++;
      }
    }
    return false;
  }
}
