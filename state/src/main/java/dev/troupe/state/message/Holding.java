package dev.troupe.state.message;

/**
 * What a node has of a shard.
 *
 * @param hash of its ledger
 * @param caughtUp whether it answers reads of the shard
 */
public record Holding(int shard, long hash, boolean caughtUp) {}
