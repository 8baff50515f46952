package dev.troupe.tidewire.workload;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;

/** The independent sources of chance in a run. Each can be entered at any id, without replay. */
public enum Draw {
  SESSIONS,
  MEMBERS,
  RANK,
  WATCHER,
  HOST,
  POSTS,
  SESSION_CHURN,
  MEMBERSHIP_CHURN,
  CRASHES,
  LISTINGS,
  PAST_ROOM,
  PLAIN_CLIENTS;

  /** A generator that depends only on this source, the seed and {@code id}. */
  public SplittableRandom random(long seed, long id) {
    return new SplittableRandom(bits(seed, id));
  }

  public int below(int bound, long seed, long id) {
    return (int) Math.unsignedMultiplyHigh(bits(seed, id), bound);
  }

  private long bits(long seed, long id) {
    long source = HashCommon.murmurHash3(seed * 64 + ordinal() + 1);
    return HashCommon.murmurHash3(source + id * 0x9E3779B97F4A7C15L);
  }
}
