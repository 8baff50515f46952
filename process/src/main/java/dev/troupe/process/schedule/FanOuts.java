package dev.troupe.process.schedule;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rest of large fan-outs. There are fewer tasks here than processes.
 *
 * <p>A batch takes no time, and the turns of those whom it wakes take it all. So a worker that has
 * other tasks leaves those turns here, where they count against the fan-outs' share.
 */
final class FanOuts {
  private final Queue<Task> batches = new ConcurrentLinkedQueue<>();
  private final Queue<Task> turns = new ConcurrentLinkedQueue<>();

  boolean isEmpty() {
    return batches.isEmpty() && turns.isEmpty();
  }

  void forEach(Consumer<Task> action) {
    batches.forEach(action);
    turns.forEach(action);
  }

  void addBatch(Task batch) {
    batches.add(batch);
  }

  void addTurn(Task turn) {
    turns.add(turn);
  }

  @Nullable Task pollBatch() {
    return batches.poll();
  }

  @Nullable Task pollTurn() {
    return turns.poll();
  }
}
