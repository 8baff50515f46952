package dev.troupe.state.message;

import java.util.List;

/**
 * What a node has of a shard.
 *
 * @param hash of its causal context
 * @param caughtUp whether it answers reads of the shard
 * @param writers those whose facts it has, if they are few; or else none
 */
public record Holding(int shard, long hash, boolean caughtUp, List<Long> writers) {
  /** Without a word on the writers. */
  public Holding(int shard, long hash, boolean caughtUp) {
    this(shard, hash, caughtUp, List.of());
  }
}
