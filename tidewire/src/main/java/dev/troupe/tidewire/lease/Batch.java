package dev.troupe.tidewire.lease;

import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Revision;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The revisions that share a {@link Revocation}, since their shards had the same seats when they
 * came. It is filled while it waits among the {@link Batches}.
 */
final class Batch {
  private static final int FULL = 1024;

  private final Set<Integer> shards = new HashSet<>();
  private final List<Revision> revisions = new ArrayList<>();
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();
  private boolean isAwaited;

  void add(int shard, List<Revision> more) {
    shards.add(shard);
    revisions.addAll(more);
    isAwaited = isAwaited || more.stream().anyMatch(it -> !(it.effect() instanceof Effect.In));
  }

  /** Whether an answer waits for it, which that of a join does not. */
  boolean isAwaited() {
    return isAwaited;
  }

  boolean isFull() {
    return revisions.size() >= FULL;
  }

  Set<Integer> shards() {
    return shards;
  }

  List<Revision> revisions() {
    return List.copyOf(revisions);
  }

  CompletableFuture<Boolean> done() {
    return done;
  }
}
