package dev.troupe.process.message;

/** What can be learnt about a string without reading it. */
public final class Strings {
  private static final Class<?> NARROW_CHARACTERS = "a".chars().spliterator().getClass();
  private static final boolean CAN_TELL =
      NARROW_CHARACTERS != "\u20ac".chars().spliterator().getClass();

  private Strings() {}

  /** True only if the JVM keeps it in one byte a character, so that none is above U+00FF. */
  public static boolean isNarrow(String text) {
    return CAN_TELL && text.chars().spliterator().getClass() == NARROW_CHARACTERS;
  }
}
