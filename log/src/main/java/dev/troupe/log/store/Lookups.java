package dev.troupe.log.store;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Runs the jobs that read only {@link SyncedHeads}, on a few threads and in any order. */
final class Lookups {
  private static final int THREADS = 3;

  /** A batch takes its part of the jobs that wait, and at least so many. */
  private static final int LEAST_JOBS = 8;

  /** It ends once it has read so much. */
  private static final int BATCH_BYTES = 4 << 20;

  private final Host<?> host;
  private final StoreThreads threads;
  private final StoreThreads.Owner owner;
  private final Deque<Job<SyncedHeads, ?>> waiting = new ArrayDeque<>();
  private final List<List<Job<SyncedHeads, ?>>> running = new ArrayList<>();
  private final QueueGauge gauge = new QueueGauge();
  private boolean isDue;

  Lookups(Host<?> host, StoreThreads threads, StoreThreads.Owner owner) {
    this.host = host;
    this.threads = threads;
    this.owner = owner;
  }

  /** Returns false if there is no room. */
  boolean add(Job<SyncedHeads, ?> job) {
    if (waiting.size() >= Job.MOST_WAITING) {
      return false;
    }
    waiting.add(job);
    publish();
    if (!isDue) {
      isDue = true;
      host.execute(this::runNext); // So that all which one commit has let in are one batch.
    }
    return true;
  }

  void abandon(NodeId asker) {
    waiting.forEach(job -> job.abandonIfOf(asker));
  }

  /** Thread-safe. */
  QueueLoad load() {
    return gauge.load(host.nanoTime());
  }

  private void runNext() {
    isDue = false;
    while (threads.store() != null && running.size() < THREADS && !waiting.isEmpty()) {
      List<Job<SyncedHeads, ?>> batch = new ArrayList<>();
      int jobs = Math.max(LEAST_JOBS, Math.ceilDiv(waiting.size(), THREADS - running.size()));
      while (batch.size() < jobs && !waiting.isEmpty()) {
        batch.add(waiting.remove());
      }
      running.add(batch);
      threads.run(
          store -> run(batch, store.syncedHeads()),
          results -> {
            running.removeIf(it -> it == batch);
            batch.subList(results.size(), batch.size()).reversed().forEach(waiting::addFirst);
            runNext();
            owner.onServed();
            results.forEach(result -> result.done().run());
          });
    }
    publish();
  }

  private static List<Job.Result> run(List<Job<SyncedHeads, ?>> batch, SyncedHeads heads) {
    List<Job.Result> results = new ArrayList<>(batch.size());
    while (results.size() < batch.size() && heads.bytesRead() < BATCH_BYTES) {
      results.add(batch.get(results.size()).run(heads));
    }
    return results;
  }

  void failAll() {
    List<Job<SyncedHeads, ?>> all = new ArrayList<>();
    running.forEach(all::addAll);
    all.addAll(waiting);
    running.clear();
    waiting.clear();
    publish();
    all.forEach(job -> job.failed.run());
  }

  private void publish() {
    gauge.set(waiting.size(), waiting.isEmpty() ? 0 : waiting.element().since);
  }
}
