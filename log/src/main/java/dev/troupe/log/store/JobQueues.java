package dev.troupe.log.store;

import dev.troupe.log.store.Job.Result;
import dev.troupe.log.time.BeatBatches;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that wait for the writing thread, and which of them each batch takes. Thread-safe.
 *
 * <p><b>Invariant:</b> jobs of one priority run in order, and none runs before a commit that came
 * earlier.
 *
 * <p>A batch takes the commits, and then a slice of time from each other queue. The slices grow
 * with the time between batches, so on a full store commits get half. Merges get an eighth, and
 * reads the rest, or repairs an eighth if no read waits. While commits come, merges and repairs
 * together also leave the thread idle for half of the time, since they share the cores and the disk
 * with all live work.
 *
 * <p>Many small batches cost more than their commits. So a busy store gathers those for a moment,
 * or {@linkplain BeatBatches until their answers can leave}.
 */
final class JobQueues {
  private static final int BATCH_JOBS = 4096;
  private static final long SHORTEST_SLICE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_SLICE_NANOS = Duration.ofMillis(50).toNanos();

  /** Each message of commits earns so long a pause, which is less than its round trip. */
  private static final long GATHERING_NANOS_A_JOB = 400_000;

  private static final long LONGEST_GATHERING_NANOS = Duration.ofMillis(2).toNanos();
  private static final long QUIET_AFTER_NANOS = Duration.ofMillis(100).toNanos();

  private final List<Queue> queues = Arrays.stream(JobPriority.values()).map(Queue::new).toList();
  private final LongSupplier nanoTime;
  private final BeatBatches beats;

  /** Commits that have yet to join their queue. They are handed in without the lock. */
  private final ConcurrentLinkedQueue<Job<Heads, ?>> offered = new ConcurrentLinkedQueue<>();

  private final AtomicInteger offeredCount = new AtomicInteger();
  private long commitsSoFar;
  private long lastNumber;
  private long lastCommitAt;
  private long lastBatchAt;
  private final BatchLimit limit = new BatchLimit();

  /** Merges and repairs have used their share until then. */
  private long pausedUntil;

  /** Commits alone begin no batch before then. */
  private long gathersUntil;

  JobQueues(LongSupplier nanoTime, BeatBatches beats) {
    this.beats = beats;
    this.nanoTime = nanoTime;
    gathersUntil = pausedUntil = lastBatchAt = nanoTime.getAsLong();
    lastCommitAt = lastBatchAt - QUIET_AFTER_NANOS;
  }

  /** Returns false if there is no room. */
  synchronized <T> boolean add(
      JobPriority priority,
      @Nullable NodeId asker,
      Function<Heads, T> work,
      Consumer<T> done,
      Runnable failed) {
    takeOffered();
    Queue queue = queueOf(priority);
    if (queue.jobs.size() >= Job.MOST_WAITING) {
      return false;
    }
    append(queue, new Job<>(nanoTime.getAsLong(), asker, work, done, failed));
    queue.publish();
    return true;
  }

  /** The same for a commit. It takes no lock, so the network's thread may call it. */
  <T> boolean offerCommit(Function<Heads, T> work, Consumer<T> done, Runnable failed) {
    if (offeredCount.get() + queueOf(JobPriority.COMMIT).size >= Job.MOST_WAITING) {
      return false;
    }
    offeredCount.incrementAndGet();
    return offered.add(new Job<>(nanoTime.getAsLong(), null, work, done, failed));
  }

  private void takeOffered() {
    Queue commits = queueOf(JobPriority.COMMIT);
    int before = commits.jobs.size();
    while (offered.poll() instanceof Job<Heads, ?> job) {
      append(commits, job);
    }
    if (commits.jobs.size() > before) {
      offeredCount.addAndGet(before - commits.jobs.size());
      commits.publish();
    }
  }

  private void append(Queue queue, Job<Heads, ?> job) {
    if (queue.priority == JobPriority.COMMIT) {
      lastCommitAt = job.since;
      commitsSoFar++;
    }
    queue.jobs.add(new Numbered(++lastNumber, job));
  }

  /** How many were ever added or offered. */
  synchronized long commitsSoFar() {
    takeOffered();
    return commitsSoFar;
  }

  /** Its jobs fail, unless they have begun. */
  synchronized void abandon(NodeId asker) {
    for (Queue queue : queues) {
      queue.jobs.forEach(it -> it.job().abandonIfOf(asker));
    }
  }

  synchronized boolean isEmpty() {
    takeOffered();
    return queues.stream().allMatch(queue -> queue.jobs.isEmpty());
  }

  synchronized QueueLoad loadOf(JobPriority priority) {
    takeOffered();
    Queue queue = queueOf(priority);
    return queue.gauge.load(nanoTime.getAsLong());
  }

  /** How long jobs that no batch would take now have yet to wait. */
  synchronized Duration pause() {
    takeOffered();
    long until = queueOf(JobPriority.COMMIT).jobs.isEmpty() ? pausedUntil : gathersUntil;
    return Duration.ofNanos(Math.max(0, until - nanoTime.getAsLong()));
  }

  /** Whether any job waits for no more than the {@link #gathering}. */
  synchronized boolean isAnyDue() {
    return !ready(nanoTime.getAsLong()).isEmpty();
  }

  /** How long the next batch waits for more commits. */
  synchronized Duration gathering() {
    long now = nanoTime.getAsLong();
    return Duration.ofNanos(gathers(ready(now), now) ? gathersUntil - now : 0);
  }

  private boolean gathers(List<Queue> ready, long now) {
    return now - gathersUntil < 0
        && (ready.isEmpty() || ready.getLast().priority == JobPriority.COMMIT);
  }

  private List<Queue> ready(long now) {
    takeOffered();
    boolean isQuiet = now - lastCommitAt >= QUIET_AFTER_NANOS;
    if (isQuiet || now - pausedUntil > LONGEST_SLICE_NANOS) {
      pausedUntil = isQuiet ? now : now - LONGEST_SLICE_NANOS;
    }
    List<Queue> ready = new ArrayList<>(queues.size());
    for (Queue queue : queues) {
      if (!queue.jobs.isEmpty() && !(queue.isBackground() && now - pausedUntil < 0)) {
        ready.add(queue);
      }
    }
    return ready;
  }

  /** Null if no job may run now. The jobs stay here until {@link #onRun}. */
  synchronized @Nullable Offer nextOffer() {
    long now = nanoTime.getAsLong();
    List<Queue> ready = ready(now);
    if (gathers(ready, now)) {
      return null;
    }
    if (ready.isEmpty()) {
      beats.skip();
      return null;
    }
    List<Slice> slices = ready.stream().map(queue -> sliceOf(queue, now)).toList();
    lastBatchAt = now;
    int commits = queueOf(JobPriority.COMMIT).jobs.size();
    if (!beats.applies()) {
      gathersUntil = now + Math.min(commits * GATHERING_NANOS_A_JOB, LONGEST_GATHERING_NANOS);
    } else if (now - gathersUntil >= 0) {
      if (commits > 0) {
        beats.onBegun();
      }
      gathersUntil = beats.planNext(now);
    }
    return new Offer(slices);
  }

  /** The answers to the last batch's commits are on their way. */
  synchronized void onAnswered(Offer offer) {
    long now = nanoTime.getAsLong();
    beats.onEnded(now);
    if (offer.hasCommits()) {
      limit.onBatch(now - lastBatchAt, offer.isFull);
    }
  }

  private Slice sliceOf(Queue queue, long now) {
    if (queue.priority == JobPriority.COMMIT) {
      return new Slice(queue, BATCH_JOBS, Long.MAX_VALUE);
    }
    int eighths =
        switch (queue.priority) {
          case READ -> queueOf(JobPriority.MERGE).jobs.isEmpty() ? 4 : 3;
          case REPAIR -> queueOf(JobPriority.READ).jobs.isEmpty() ? 1 : 0;
          default -> 1;
        };
    long waited = Math.min(now - lastBatchAt, now - queue.jobs.element().job().since);
    long nanos = Math.clamp(waited / 8 * eighths, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
    return new Slice(queue, Math.min(nanos / Job.LEAST_NANOS, BATCH_JOBS), nanos);
  }

  private Queue queueOf(JobPriority priority) {
    return queues.get(priority.ordinal());
  }

  /** Takes the jobs that have run off their queues. */
  synchronized void onRun(Offer offer) {
    for (Slice slice : offer.slices) {
      for (int i = 0; i < slice.jobsRun; i++) {
        slice.queue.jobs.remove();
      }
      slice.queue.publish();
      pausedUntil += slice.queue.isBackground() ? 2 * slice.usedNanos : 0;
    }
  }

  synchronized void failAll() {
    takeOffered();
    for (Queue queue : queues) {
      while (queue.jobs.poll() instanceof Numbered next) {
        next.job().failed.run();
      }
      queue.publish();
    }
  }

  /** The jobs from which one batch may take. */
  final class Offer {
    private final List<Slice> slices;

    /** The number of the first commit that is not among them. */
    private final long nextCommit;

    private final long mostBytes = limit.bytes();
    private boolean isFull;

    private Offer(List<Slice> slices) {
      this.slices = slices;
      Deque<Numbered> commits = queueOf(JobPriority.COMMIT).jobs;
      nextCommit =
          commits.size() > BATCH_JOBS
              ? slices.getFirst().jobs.getLast().number + 1
              : Long.MAX_VALUE;
    }

    boolean hasCommits() {
      return slices.getFirst().queue.priority == JobPriority.COMMIT;
    }

    /** Whether it has run a job on which a vote may rest. */
    boolean hasServed() {
      return slices.stream()
          .anyMatch(
              it ->
                  it.jobsRun > 0
                      && (it.queue.priority == JobPriority.COMMIT
                          || it.queue.priority == JobPriority.MERGE));
    }

    /** On the store's thread. */
    List<Result> run(Heads heads) {
      List<Result> results = new ArrayList<>();
      long below = nextCommit;
      for (Slice slice : slices) {
        if (slice.queue.priority != JobPriority.COMMIT) {
          runFor(slice, below, heads, results);
          continue;
        }
        long enough = heads.bytesTouched() + mostBytes;
        while (slice.next() instanceof Numbered next && heads.bytesTouched() < enough) {
          results.add(next.job().run(heads));
          slice.jobsRun++;
        }
        isFull = heads.bytesTouched() >= enough;
        below = slice.next() instanceof Numbered left ? left.number : below;
      }
      return results;
    }

    private void runFor(Slice slice, long below, Heads heads, List<Result> results) {
      long began = nanoTime.getAsLong();
      long before = heads.leastNanos();
      while (slice.next() instanceof Numbered next
          && next.number < below
          && slice.usedNanos < slice.nanos) {
        results.add(next.job().run(heads));
        long least = heads.leastNanos() - before + ++slice.jobsRun * Job.LEAST_NANOS;
        slice.usedNanos = Math.max(nanoTime.getAsLong() - began, least);
      }
    }
  }

  private static final class Slice {
    final Queue queue;
    final List<Numbered> jobs;
    final long nanos;
    int jobsRun;
    long usedNanos;

    Slice(Queue queue, long mostJobs, long nanos) {
      this.queue = queue;
      this.nanos = nanos;
      jobs =
          queue.jobs.size() <= mostJobs
              ? new ArrayList<>(queue.jobs)
              : queue.jobs.stream().limit(mostJobs).toList();
    }

    @Nullable Numbered next() {
      return jobsRun < jobs.size() ? jobs.get(jobsRun) : null;
    }
  }

  private static final class Queue {
    final JobPriority priority;
    final Deque<Numbered> jobs = new ArrayDeque<>();
    final QueueGauge gauge = new QueueGauge();
    volatile int size;

    Queue(JobPriority priority) {
      this.priority = priority;
    }

    boolean isBackground() {
      return priority == JobPriority.MERGE || priority == JobPriority.REPAIR;
    }

    void publish() {
      size = jobs.size();
      gauge.set(jobs.size(), jobs.isEmpty() ? 0 : jobs.element().job().since);
    }
  }

  private record Numbered(long number, Job<Heads, ?> job) {}
}
