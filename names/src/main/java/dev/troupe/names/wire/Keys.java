package dev.troupe.names.wire;

/**
 * How names are spelt between nodes: {@code kind/id} for a kept process, and {@code /text} for a
 * registered name, so that the two never collide.
 */
public final class Keys {
  static final char SEPARATOR = '/';

  private Keys() {}

  public static String registered(String text) {
    return SEPARATOR + text;
  }

  public static String kept(String kind, String id) {
    return kind + SEPARATOR + id;
  }

  public static boolean isKept(String key) {
    return key.charAt(0) != SEPARATOR;
  }

  /** The kind of a kept process; empty for a registered name. */
  public static String kind(String key) {
    return key.substring(0, key.indexOf(SEPARATOR));
  }

  /** The id of a kept process, or the text of a registered name. */
  public static String id(String key) {
    return key.substring(key.indexOf(SEPARATOR) + 1);
  }
}
