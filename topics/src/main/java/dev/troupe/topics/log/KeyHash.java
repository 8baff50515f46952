package dev.troupe.topics.log;

import dev.troupe.topics.Key;
import org.jspecify.annotations.Nullable;

/**
 * A key is remembered as 64 bits. Each epoch has a secret seed, so that nobody can choose a key
 * that passes for another's. By chance, one post in 70 million million does so in the fullest
 * topic.
 */
public final class KeyHash {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final int CHARACTERS_A_WORD = Long.SIZE / Character.SIZE;

  private KeyHash() {}

  public static long of(@Nullable Key key, long seed) {
    if (key == null) {
      return OffsetIndex.NO_KEY;
    }
    long hash = add(add(seed, key.publisher(), seed), key.id(), seed);
    return hash != OffsetIndex.NO_KEY ? hash : GOLDEN_RATIO;
  }

  private static long add(long start, String text, long seed) {
    long hash = mix(start, text.length(), seed);
    long word = 0;
    for (int at = 0; at < text.length(); at++) {
      word = word << Character.SIZE | text.charAt(at);
      if (at % CHARACTERS_A_WORD == CHARACTERS_A_WORD - 1 || at == text.length() - 1) {
        hash = mix(hash, word, seed);
      }
    }
    return hash;
  }

  /** Two rounds of SplitMix64's finalizer, with the seed between them. Each round is one-to-one. */
  private static long mix(long hash, long word, long seed) {
    return scramble(scramble(hash ^ word) + seed + GOLDEN_RATIO);
  }

  private static long scramble(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
