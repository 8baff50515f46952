package dev.troupe.tidewire.load;

/**
 * A post as its client remembers it until it has got through.
 *
 * @param tag also its key, which is the same in every attempt
 * @param textSeed for {@link Payloads#text}
 */
record Draft(int user, int device, int room, long due, long tag, long textSeed) {
  private static final int KEY_RADIX = 32;

  static long tagOf(String key) {
    return Long.parseUnsignedLong(key, KEY_RADIX);
  }

  String key() {
    return Long.toUnsignedString(tag, KEY_RADIX);
  }
}
