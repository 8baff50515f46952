package dev.troupe.tidewire.lease;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The users that a lessee has begun to hold, until most of their seats know of that. */
final class Holdings {
  /** Each request for a grant that is dated after {@code askedBefore} names the user. */
  private record Waiter(long askedBefore, CompletableFuture<Boolean> isKnown) {}

  private final Map<Integer, Queue<Waiter>> byShard = new HashMap<>();

  void add(int shard, long askedBefore, CompletableFuture<Boolean> isKnown) {
    Queue<Waiter> line = byShard.computeIfAbsent(shard, _ -> new ArrayDeque<>(2));
    while (line.peek() instanceof Waiter first && first.isKnown().isDone()) {
      line.remove();
    }
    line.add(new Waiter(askedBefore, isKnown));
  }

  int shardCount() {
    return byShard.size();
  }

  boolean isEmpty() {
    return byShard.isEmpty();
  }

  /** Lets those go on whose lease rests on later requests. */
  void review(IntFunction<Lease> leaseOf) {
    for (int shard : List.copyOf(byShard.keySet())) {
      long askedAt = leaseOf.apply(shard).until() - Lease.TERM;
      byShard.computeIfPresent(
          shard,
          (_, line) -> {
            while (line.peek() instanceof Waiter first && askedAt - first.askedBefore() > 0) {
              line.remove().isKnown().complete(true);
            }
            return line.isEmpty() ? null : line;
          });
    }
  }
}
