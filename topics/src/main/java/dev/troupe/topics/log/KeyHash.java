package dev.troupe.topics.log;

import dev.troupe.process.index.KeyedHash;
import dev.troupe.topics.Key;
import org.jspecify.annotations.Nullable;

/**
 * A key is remembered as 64 bits. Each epoch has a secret seed, so that nobody can choose a key
 * that passes for another's. By chance, one post in 17 million million does so in the fullest
 * topic.
 */
public final class KeyHash {
  /** The hash of a message that has no key. */
  static final long NO_KEY = 0;

  private KeyHash() {}

  public static long of(@Nullable Key key, long seed) {
    if (key == null) {
      return NO_KEY;
    }
    long hash = KeyedHash.add(KeyedHash.add(seed, key.publisher(), seed), key.id(), seed);
    return hash != NO_KEY ? hash : KeyedHash.GOLDEN_RATIO;
  }
}
