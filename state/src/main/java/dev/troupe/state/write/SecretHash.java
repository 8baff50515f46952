package dev.troupe.state.write;

import dev.troupe.process.Bytes;

/**
 * Tells one process's few keys apart in eight bytes, even if an attacker has chosen them. A key is
 * taken for a polynomial, and its hash is the value at a secret point, modulo a prime. Two keys of
 * a thousand characters agree at no more than a thousand of the 2^61 points.
 */
final class SecretHash {
  private static final int BITS = 61;
  private static final long PRIME = (1L << BITS) - 1;

  private final long point;

  SecretHash(long random) {
    point = Long.remainderUnsigned(random, PRIME);
  }

  /** The hash of a key and the root of its type, which ends with its only NUL. */
  long of(String key, Bytes root) {
    long hash = 1;
    for (int i = 0; i < root.length() + key.length(); i++) {
      int next = i < root.length() ? root.get(i) & 0xFF : key.charAt(i - root.length());
      long low = hash * point;
      long high = Math.multiplyHigh(hash, point) << (Long.SIZE - BITS) | low >>> BITS;
      hash = ((low & PRIME) + high + next) % PRIME;
    }
    return hash;
  }
}
