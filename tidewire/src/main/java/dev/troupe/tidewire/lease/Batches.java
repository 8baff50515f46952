package dev.troupe.tidewire.lease;

import dev.troupe.tidewire.stays.Revision;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads one batch at a time to each set of seats. So the slower they answer, the more revisions
 * share each message. A few with ends may overtake it, since it may wait for a slow node that does
 * not concern them. The clerks' notes bound what waits. Thread-safe.
 */
final class Batches {
  private static final int MOST_UNDER_WAY = 4;

  private static final class Line {
    final Deque<Batch> waiting = new ArrayDeque<>();
    int underWay;
  }

  private final Consumer<Batch> spread;

  /** For each set of seats that has a batch under way. */
  private final Map<Set<String>, Line> lines = new HashMap<>();

  Batches(Consumer<Batch> spread) {
    this.spread = spread;
  }

  /** Returns the result of the batch that they go in. */
  CompletableFuture<Boolean> add(Set<String> seats, int shard, List<Revision> revisions) {
    Batch batch;
    synchronized (this) {
      Deque<Batch> waiting = lines.computeIfAbsent(seats, _ -> new Line()).waiting;
      if (waiting.isEmpty() || waiting.getLast().isFull()) {
        waiting.add(new Batch());
      }
      batch = waiting.getLast();
      batch.add(shard, revisions);
    }
    beginNext(seats, 0);
    return batch.done();
  }

  private void beginNext(Set<String> seats, int ended) {
    if (takeNext(seats, ended) instanceof Batch batch) {
      var _ = batch.done().thenRun(() -> beginNext(seats, 1));
      spread.accept(batch);
    }
  }

  private synchronized @Nullable Batch takeNext(Set<String> seats, int ended) {
    if (lines.get(seats) instanceof Line line) {
      line.underWay -= ended;
      if (line.waiting.peek() instanceof Batch next
          && line.underWay < (next.isAwaited() ? MOST_UNDER_WAY : 1)) {
        line.underWay++;
        return line.waiting.remove();
      } else if (line.underWay == 0) {
        lines.remove(seats);
      }
    }
    return null;
  }
}
