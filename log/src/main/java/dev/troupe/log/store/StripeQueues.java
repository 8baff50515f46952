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
import java.util.function.Supplier;

/**
 * The jobs that wait for one stripe, and which of them each batch takes. Jobs of one priority run
 * in order.
 *
 * <p>A batch takes a slice of time from each queue, so reads get at least half of a full stripe.
 * While commits come, merges and repairs take no more than their {@link Share} of its time, since
 * they share the cores and the disk with all live work.
 */
final class StripeQueues {
  /** In place of the shard of a job that concerns all of its stripe. */
  static final int ANY_SHARD = -1;

  private static final long SHORTEST_SLICE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_SLICE_NANOS = Duration.ofMillis(20).toNanos();

  /**
   * An asker gives up a seat that is silent for long, and would then ask for the same page again.
   */
  private static final long LONGEST_PAGE_NANOS = Duration.ofMillis(250).toNanos();

  private static final int JOBS_A_SLICE = 2048;

  /** Merges and repairs together may run for one part of so many, and so may repairs alone. */
  enum Share {
    /** They have a deadline, and take over the part of a stripe that has none to run. */
    HURRIED_ALONE(1, 0),
    /** They have a deadline. */
    HURRIED(2, 0),
    USUAL(4, 0),
    /** Live work waits for cores. Repairs get least, since no vote waits for them. */
    ON_FULL_CORES(8, 16);

    private final int parts;
    private final int partsForRepairs;

    Share(int parts, int partsForRepairs) {
      this.parts = parts;
      this.partsForRepairs = partsForRepairs;
    }
  }

  /** They may save up their part for so long. */
  private static final long LONGEST_CREDIT_NANOS = Duration.ofMillis(50).toNanos();

  private static final List<JobPriority> PRIORITIES =
      List.of(JobPriority.READ, JobPriority.MERGE, JobPriority.REPAIR);

  record Queued(int shard, JobPriority priority, Job<Entries, ?> job) {}

  record Done(int shard, JobPriority priority, Job.Result result) {}

  /** What a batch has run, and how long its merges and its repairs took. */
  record Ran(List<Done> jobs, long mergeNanos, long repairNanos) {}

  private final LongSupplier nanoTime;
  private final Supplier<Share> share;
  private final Map<JobPriority, Deque<Queued>> queues = new EnumMap<>(JobPriority.class);
  private final Map<JobPriority, QueueGauge> gauges = new EnumMap<>(JobPriority.class);

  /** Merges and repairs have used their part until then. */
  private long pausedUntil;

  /** The same for the smaller part. */
  private long repairsPausedUntil;

  StripeQueues(LongSupplier nanoTime, Supplier<Share> share) {
    this.share = share;
    this.nanoTime = nanoTime;
    pausedUntil = repairsPausedUntil = nanoTime.getAsLong();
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

  boolean hasMergesOrRepairs() {
    return !queueOf(JobPriority.MERGE).isEmpty() || !queueOf(JobPriority.REPAIR).isEmpty();
  }

  /** Thread-safe. */
  QueueLoad loadOf(JobPriority priority) {
    return gaugeOf(priority).load(nanoTime.getAsLong());
  }

  /** How long merges and repairs have yet to wait. */
  Duration pause() {
    JobPriority next =
        queueOf(JobPriority.MERGE).isEmpty() ? JobPriority.REPAIR : JobPriority.MERGE;
    return Duration.ofNanos(Math.max(0, pauseOf(next, nanoTime.getAsLong())));
  }

  private long pauseOf(JobPriority priority, long now) {
    return switch (priority) {
      case COMMIT, READ -> 0;
      case MERGE -> pausedUntil - now;
      case REPAIR -> Math.max(pausedUntil - now, repairsPausedUntil - now);
    };
  }

  /** The jobs that may run now, by priority. They stay here until {@link #onRun}. */
  List<List<Queued>> nextOffer(boolean doCommitsCome) {
    long now = nanoTime.getAsLong();
    pausedUntil = doCommitsCome ? withoutOldCredit(pausedUntil, now) : now;
    repairsPausedUntil = doCommitsCome ? withoutOldCredit(repairsPausedUntil, now) : now;

    List<List<Queued>> offer = new ArrayList<>();
    for (JobPriority priority : PRIORITIES) {
      Deque<Queued> queue = queueOf(priority);
      if (!queue.isEmpty() && pauseOf(priority, now) <= 0) {
        offer.add(queue.stream().limit(JOBS_A_SLICE).toList());
      }
    }
    return offer;
  }

  private static long withoutOldCredit(long until, long now) {
    return now - Math.min(now - until, LONGEST_CREDIT_NANOS);
  }

  /**
   * The slices of a batch are as long as the way to it from the one before, which leads through the
   * protocol's thread. So a stripe that is behind gets as much done on a full node.
   */
  long sliceNanos(long lastBatchEnded) {
    long way = nanoTime.getAsLong() - lastBatchEnded;
    return Math.clamp(way, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
  }

  /**
   * Each batch that files blocks is followed by a sync. With a slice that is short beside that,
   * repairs would get far less than their part, and cost a sync for every few names.
   */
  static long sliceBeside(long syncNanos, long sliceNanos) {
    return Math.clamp(syncNanos, sliceNanos, LONGEST_SLICE_NANOS);
  }

  /** On the stripe's thread. */
  Ran run(List<List<Queued>> offer, Entries entries, long sliceNanos) {
    List<Done> done = new ArrayList<>();
    long mergeNanos = 0;
    long repairNanos = 0;
    for (List<Queued> slice : offer) {
      boolean isRead = slice.getFirst().priority() == JobPriority.READ;
      long enough = isRead ? 2 * sliceNanos : Math.max(SHORTEST_SLICE_NANOS, sliceNanos / 2);
      long began = nanoTime.getAsLong();
      long before = entries.leastNanos();
      long used = 0;
      entries.setHasRunLong(() -> nanoTime.getAsLong() - began > LONGEST_PAGE_NANOS);
      for (int i = 0; i < slice.size() && used < enough; i++) {
        Queued next = slice.get(i);
        done.add(new Done(next.shard(), next.priority(), next.job().run(entries)));
        long least = entries.leastNanos() - before + (i + 1) * Job.LEAST_NANOS;
        used = Math.max(nanoTime.getAsLong() - began, least);
      }
      mergeNanos += slice.getFirst().priority() == JobPriority.MERGE ? used : 0;
      repairNanos += slice.getFirst().priority() == JobPriority.REPAIR ? used : 0;
    }
    return new Ran(done, mergeNanos, repairNanos);
  }

  /** Takes the jobs that have run off their queues. */
  void onRun(Ran ran) {
    ran.jobs().forEach(it -> queueOf(it.priority()).remove());
    PRIORITIES.forEach(this::publish);
    long nanos = ran.mergeNanos() + ran.repairNanos();
    if (nanos > 0) {
      Share now = share.get();
      pausedUntil += now.parts * nanos;
      repairsPausedUntil += now.partsForRepairs * ran.repairNanos();
    }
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
