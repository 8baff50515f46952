package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;

import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The jobs that wait for one stripe, and which of them each batch takes. Jobs of one priority run
 * in order.
 *
 * <p>A batch takes a slice of time from each queue, so reads get at least half of a full stripe.
 * While commits come, merges and repairs together take no more than {@linkplain #REST a part} of
 * its time, since they share the cores and the disk with all live work.
 */
final class StripeQueues {
  /** In place of the shard of a job that concerns all of its stripe. */
  static final int ANY_SHARD = -1;

  private static final long SHORTEST_SLICE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_SLICE_NANOS = Duration.ofMillis(20).toNanos();
  private static final int JOBS_A_SLICE = 2048;

  /** Merges and repairs may run for one part of so many. */
  private static final int REST = 4;

  /** They may save up their part for so long. */
  private static final long LONGEST_CREDIT_NANOS = Duration.ofMillis(50).toNanos();

  private static final List<JobPriority> PRIORITIES =
      List.of(JobPriority.READ, JobPriority.MERGE, JobPriority.REPAIR);

  record Queued(int shard, JobPriority priority, Job<Entries, ?> job) {}

  record Done(int shard, JobPriority priority, Job.Result result) {}

  /** What a batch has run, and how long its merges and repairs took. */
  record Ran(List<Done> jobs, long backgroundNanos) {}

  private final LongSupplier nanoTime;
  private final Map<JobPriority, Deque<Queued>> queues = new EnumMap<>(JobPriority.class);
  private final Map<JobPriority, QueueGauge> gauges = new EnumMap<>(JobPriority.class);

  /** Merges and repairs have used their part until then. */
  private long pausedUntil;

  StripeQueues(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    pausedUntil = nanoTime.getAsLong();
    for (JobPriority priority : JobPriority.values()) {
      queues.put(priority, new ArrayDeque<>());
      gauges.put(priority, new QueueGauge());
    }
  }

  /** Returns false if there is no room. */
  boolean add(Queued queued) {
    Deque<Queued> queue = queueOf(queued.priority());
    if (queue.size() >= Job.MOST_WAITING) {
      return false;
    }
    queue.add(queued);
    publish(queued.priority());
    return true;
  }

  void abandon(NodeId asker) {
    queues.values().forEach(queue -> queue.forEach(it -> it.job().abandonIfOf(asker)));
  }

  boolean isEmpty() {
    return queues.values().stream().allMatch(Deque::isEmpty);
  }

  /** Thread-safe. */
  QueueLoad loadOf(JobPriority priority) {
    return gaugeOf(priority).load(nanoTime.getAsLong());
  }

  /** How long merges and repairs have yet to wait. */
  Duration pause() {
    return Duration.ofNanos(Math.max(0, pausedUntil - nanoTime.getAsLong()));
  }

  /** The jobs that may run now, by priority. They stay here until {@link #onRun}. */
  List<List<Queued>> nextOffer(boolean doCommitsCome) {
    long now = nanoTime.getAsLong();
    if (!doCommitsCome || now - pausedUntil > LONGEST_CREDIT_NANOS) {
      pausedUntil = doCommitsCome ? now - LONGEST_CREDIT_NANOS : now;
    }
    List<List<Queued>> offer = new ArrayList<>();
    for (JobPriority priority : PRIORITIES) {
      Deque<Queued> queue = queueOf(priority);
      if (!queue.isEmpty() && (priority == JobPriority.READ || now - pausedUntil >= 0)) {
        offer.add(queue.stream().limit(JOBS_A_SLICE).toList());
      }
    }
    return offer;
  }

  /**
   * The slices of a batch are as long as the way to it from the one before, which leads through the
   * protocol's thread. So a stripe that is behind gets as much done on a full node.
   */
  long sliceNanos(long lastBatchEnded) {
    long way = nanoTime.getAsLong() - lastBatchEnded;
    return Math.clamp(way, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
  }

  /** On the stripe's thread. */
  Ran run(List<List<Queued>> offer, Entries entries, long sliceNanos) {
    List<Done> done = new ArrayList<>();
    long backgroundNanos = 0;
    for (List<Queued> slice : offer) {
      boolean isRead = slice.getFirst().priority() == JobPriority.READ;
      long enough = isRead ? 2 * sliceNanos : Math.max(SHORTEST_SLICE_NANOS, sliceNanos / 2);
      long began = nanoTime.getAsLong();
      long before = entries.leastNanos();
      long used = 0;
      for (int i = 0; i < slice.size() && used < enough; i++) {
        Queued next = slice.get(i);
        done.add(new Done(next.shard(), next.priority(), next.job().run(entries)));
        long least = entries.leastNanos() - before + (i + 1) * Job.LEAST_NANOS;
        used = Math.max(nanoTime.getAsLong() - began, least);
      }
      backgroundNanos += isRead ? 0 : used;
    }
    return new Ran(done, backgroundNanos);
  }

  /** Takes the jobs that have run off their queues. */
  void onRun(Ran ran) {
    ran.jobs().forEach(it -> queueOf(it.priority()).remove());
    PRIORITIES.forEach(this::publish);
    pausedUntil += REST * ran.backgroundNanos();
  }

  void failAll() {
    for (JobPriority priority : PRIORITIES) {
      while (queueOf(priority).poll() instanceof Queued queued) {
        queued.job().failed.run();
      }
      publish(priority);
    }
  }

  private void publish(JobPriority priority) {
    Deque<Queued> queue = queueOf(priority);
    gaugeOf(priority).set(queue.size(), queue.isEmpty() ? 0 : queue.element().job().since);
  }

  private Deque<Queued> queueOf(JobPriority priority) {
    return requireNonNull(queues.get(priority));
  }

  private QueueGauge gaugeOf(JobPriority priority) {
    return requireNonNull(gauges.get(priority));
  }
}
