package dev.troupe.tidewire.lease;

import dev.troupe.tidewire.stays.Revision;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The revisions that share a {@link Revocation}, since their shards had the same seats when they
 * came. It is filled under a lock, and read once it is {@linkplain Leases#close closed}.
 */
final class Batch {
  private static final int FULL = 1024;

  private final Set<String> seats;
  private final Set<Integer> shards = new HashSet<>();
  private final List<Revision> revisions = new ArrayList<>();
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();

  Batch(Set<String> seats) {
    this.seats = seats;
  }

  void add(int shard, List<Revision> more) {
    shards.add(shard);
    revisions.addAll(more);
  }

  boolean isFull() {
    return revisions.size() >= FULL;
  }

  Set<String> seats() {
    return seats;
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
