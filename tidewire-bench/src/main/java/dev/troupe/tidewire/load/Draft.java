package dev.troupe.tidewire.load;

import dev.troupe.topics.Position;
import org.jspecify.annotations.Nullable;

/**
 * A post as its client remembers it until it has got through.
 *
 * @param tag also its key, which is the same in every attempt
 * @param textSeed for {@link Payloads#text}
 * @param after its client's position before the first attempt, if it sends one
 */
record Draft(
    int user, int device, int room, long due, long tag, long textSeed, @Nullable Position after) {
  private static final int KEY_RADIX = 32;

  static long tagOf(String key) {
    return Long.parseUnsignedLong(key, KEY_RADIX);
  }

  String key() {
    return Long.toUnsignedString(tag, KEY_RADIX);
  }
}
