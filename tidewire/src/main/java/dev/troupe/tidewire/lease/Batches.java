package dev.troupe.tidewire.lease;

import dev.troupe.tidewire.stays.Revision;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads one batch at a time to each set of seats. So the slower they answer, the more revisions
 * share each message. The clerks' notes bound what waits. Thread-safe.
 */
final class Batches {
  private final Consumer<Batch> spread;

  /** The sets of seats that have a batch under way, each with those that wait behind it. */
  private final Map<Set<String>, Deque<Batch>> waiting = new HashMap<>();

  Batches(Consumer<Batch> spread) {
    this.spread = spread;
  }

  /** Returns the result of the batch that they go in. */
  CompletableFuture<Boolean> add(Set<String> seats, int shard, List<Revision> revisions) {
    synchronized (this) {
      if (waiting.get(seats) instanceof Deque<Batch> line) {
        if (line.isEmpty() || line.getLast().isFull()) {
          line.add(new Batch());
        }
        line.getLast().add(shard, revisions);
        return line.getLast().done();
      }
      waiting.put(seats, new ArrayDeque<>());
    }
    var first = new Batch();
    first.add(shard, revisions);
    begin(seats, first);
    return first.done();
  }

  private void begin(Set<String> seats, @Nullable Batch batch) {
    if (batch != null) {
      var _ = batch.done().thenRun(() -> begin(seats, takeNext(seats)));
      spread.accept(batch);
    }
  }

  private synchronized @Nullable Batch takeNext(Set<String> seats) {
    Batch next = Objects.requireNonNull(waiting.get(seats)).poll();
    if (next == null) {
      waiting.remove(seats);
    }
    return next;
  }
}
