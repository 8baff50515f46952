package dev.troupe.process.index;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;

/**
 * Hashes to 64 bits under a secret key, so that whoever lacks it cannot choose values that collide.
 * Each method adds one value to a hash, which begins as the key.
 *
 * <p>Durable topics store hashes of texts, so those must never change.
 */
public final class KeyedHash {
  /** 2^64 divided by the golden ratio. */
  public static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private static final int CHARACTERS_A_WORD = Long.SIZE / Character.SIZE;

  private KeyedHash() {}

  /** Two rounds of {@link #scramble}, with the key between them. */
  public static long add(long hash, long word, long key) {
    return scramble(scramble(hash ^ word) + key + GOLDEN_RATIO);
  }

  /** Adds a text and its length. */
  public static long add(long start, String text, long key) {
    long hash = add(start, text.length(), key);
    long word = 0;
    for (int at = 0; at < text.length(); at++) {
      word = word << Character.SIZE | text.charAt(at);
      if (at % CHARACTERS_A_WORD == CHARACTERS_A_WORD - 1 || at == text.length() - 1) {
        hash = add(hash, word, key);
      }
    }
    return hash;
  }

  /** Adds bytes and their length. */
  public static long add(long start, Bytes bytes, long key) {
    long hash = add(start, bytes.length(), key);
    for (ByteBuffer rest = bytes.asBuffer(); rest.hasRemaining(); ) {
      hash = add(hash, rest.remaining() >= Long.BYTES ? rest.getLong() : rest.get(), key);
    }
    return hash;
  }

  /** The finalizer of SplitMix64. It has no key, and is one-to-one. */
  public static long scramble(long number) {
    long bits = (number ^ (number >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
