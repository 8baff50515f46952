package dev.troupe.cluster.view;

/** How keys are dealt out to shards. Stored data depends on it, so it must never change. */
public final class Shards {
  /** Enough for each of 1,000 nodes to be a home, and few enough to cost 3 nodes little. */
  public static final int DEFAULT_COUNT = 512;

  private Shards() {}

  /** The shard of {@code key}, from 0 to {@code count - 1}. */
  public static int of(String key, int count) {
    // FNV-1a, then a finishing mix: keys often differ only in their last character.
    long hash = 0xcbf29ce484222325L;
    for (int i = 0; i < key.length(); i++) {
      hash = (hash ^ key.charAt(i)) * 0x100000001b3L;
    }
    hash = (hash ^ (hash >>> 32)) * 0x9e3779b97f4a7c15L;
    return (int) (((hash >>> 32) * count) >>> 32);
  }
}
