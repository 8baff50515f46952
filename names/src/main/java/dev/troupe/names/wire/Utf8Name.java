package dev.troupe.names.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A name in UTF-8, within an array that does not change. Replicas make no strings of them. */
public final class Utf8Name {
  public final byte[] bytes;
  public final int from;
  public final int to;

  public Utf8Name(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.from = from;
    this.to = to;
  }

  public static Utf8Name of(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return new Utf8Name(bytes, 0, bytes.length);
  }

  public int length() {
    return to - from;
  }

  /** See {@link Keys#isKept}. */
  public boolean isKept() {
    return bytes[from] != Keys.SEPARATOR;
  }

  @Override
  public String toString() {
    return new String(bytes, from, length(), UTF_8);
  }
}
