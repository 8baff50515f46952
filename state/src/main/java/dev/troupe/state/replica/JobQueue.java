package dev.troupe.state.replica;

import dev.troupe.state.message.WriteUrgency;
import dev.troupe.state.store.FactStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Jobs that wait for the store. Each sees every change that was queued before it in this line. */
public final class JobQueue {
  private static final int MAX_TURNS = 64;

  record Job<T>(
      boolean changes, int weight, Function<FactStore, T> work, Consumer<T> done, Runnable failed) {
    Runnable run(FactStore store) {
      T result = work.apply(store);
      return () -> done.accept(result);
    }
  }

  private final StoreQueue queue;
  private final int turnWeight;
  private final Deque<Job<?>> waiting = new ArrayDeque<>();
  private int weight;
  private boolean hasChanges;

  JobQueue(StoreQueue queue, int turnWeight) {
    this.queue = queue;
    this.turnWeight = turnWeight;
  }

  /** Queues work that merges facts. */
  public <T> void change(
      int weight, Function<FactStore, T> work, Consumer<T> done, Runnable failed) {
    change(WriteUrgency.NOW, weight, work, done, failed);
  }

  /** The same, for work that may wait to share a sync. */
  public <T> void change(
      WriteUrgency urgency,
      int weight,
      Function<FactStore, T> work,
      Consumer<T> done,
      Runnable failed) {
    queue.add(this, new Job<>(true, weight, work, done, failed), urgency);
  }

  /** Queues work that leaves nothing uncommitted. */
  public <T> void run(int weight, Function<FactStore, T> work, Consumer<T> done, Runnable failed) {
    // Behind a change it would force a sync, so it keeps the pace of those.
    WriteUrgency urgency = hasChanges ? WriteUrgency.PACED : WriteUrgency.NOW;
    queue.add(this, new Job<>(false, weight, work, done, failed), urgency);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  int weight() {
    return weight;
  }

  boolean hasChanges() {
    return hasChanges;
  }

  /** Returns false if the line is full. */
  boolean offer(Job<?> job) {
    if (weight > MAX_TURNS * turnWeight) {
      return false;
    }
    waiting.add(job);
    weight += job.weight;
    hasChanges |= job.changes;
    return true;
  }

  /**
   * Moves this line's share of a turn to {@code jobs}. The share grows with the line, or a slow
   * sync would limit the jobs a second.
   */
  void takeTurn(List<Job<?>> jobs) {
    int before = weight;
    int share = Math.clamp(weight / 2, turnWeight, StoreQueue.REPAIR_PER_TURN);
    while (before - weight < share && !waiting.isEmpty()) {
      jobs.add(waiting.remove());
      weight -= jobs.getLast().weight;
    }
    hasChanges &= !waiting.isEmpty();
  }

  void takeAll(List<Job<?>> jobs) {
    jobs.addAll(waiting);
    waiting.clear();
    weight = 0;
    hasChanges = false;
  }
}
