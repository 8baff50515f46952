package dev.troupe.cluster.codec;

import dev.troupe.process.message.Strings;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The encoding of strings. Every string comes back equal, even one that is not valid Unicode. */
final class Text {
  /** Up to this length, looking at each character costs less than a copy. */
  private static final int SHORT = 256;

  private Text() {}

  @SuppressWarnings("deprecation") // It copies the low bytes, which is right for ASCII.
  static void write(Output out, String text) {
    int length = text.length();
    if (length > SHORT && Strings.isNarrow(text)) {
      // The JDK does this many characters at a time, and a narrow string has no surrogates.
      Scalars.writeSized(out, Kind.UTF8, text.getBytes(StandardCharsets.UTF_8));
    } else if (length <= SHORT && isAscii(text)) {
      out.writeByte(Kind.UTF8).writeVarint(length);
      text.getBytes(0, length, out.reserve(length), out.size());
      out.resize(out.size() + length);
    } else if (hasLoneSurrogate(text)) {
      ByteBuffer units = ByteBuffer.allocate(Math.min(length, Codec.MAX_BYTES) * Character.BYTES);
      units.asCharBuffer().put(text, 0, Math.min(length, Codec.MAX_BYTES));
      Scalars.writeSized(out, Kind.UTF16, units.array());
    } else {
      Scalars.writeSized(out, Kind.UTF8, text.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Reads what follows {@link Kind#UTF8}. */
  static String read(Input in) {
    int length = in.readCount();
    return new String(in.array(), in.advance(length), length, StandardCharsets.UTF_8);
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
