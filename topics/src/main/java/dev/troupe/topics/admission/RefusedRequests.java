package dev.troupe.topics.admission;

/**
 * A Bloom filter of the last two to four million requests that were refused. It takes up to 8 MiB,
 * and then mistakes about one new request in 60 for one of those. Its user guards it.
 */
final class RefusedRequests {
  private static final int WORDS = 1 << 19;
  private static final int MOST_IN_A_GENERATION = 4 * WORDS;
  private static final long[] NONE = {};

  private long[] newer = NONE;
  private long[] older = NONE;
  private int room;

  boolean contains(long request) {
    long hash = spread(request);
    return has(newer, hash) || has(older, hash);
  }

  void add(long request) {
    long hash = spread(request);
    if (has(newer, hash)) {
      return;
    }
    if (room == 0) {
      older = newer;
      newer = new long[WORDS];
      room = MOST_IN_A_GENERATION;
    }
    room--;
    newer[word(hash)] |= bits(hash);
  }

  void clear() {
    if (newer != NONE) {
      newer = NONE;
      older = NONE;
      room = 0;
    }
  }

  private static boolean has(long[] words, long hash) {
    return words.length > 0 && (~words[word(hash)] & bits(hash)) == 0;
  }

  private static long spread(long request) {
    long hash = (request ^ request >>> 32) * 0x9E3779B97F4A7C15L;
    return (hash ^ hash >>> 32) * 0x9E3779B97F4A7C15L;
  }

  private static int word(long hash) {
    return (int) (hash >>> 45);
  }

  /** All three lie in one word, so a look costs one cache miss. A shift uses six bits. */
  private static long bits(long hash) {
    return 1L << (hash >>> 39) | 1L << (hash >>> 33) | 1L << (hash >>> 27);
  }
}
