package dev.troupe.log.store;

import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that wait for the store, and which of them each batch takes.
 *
 * <p><b>Invariant:</b> jobs of one priority run in order, and none runs before a commit that came
 * earlier. So the answer to a merge has every commit that was let in under an earlier roster.
 *
 * <p>A batch takes the commits, and then a slice of time from each other queue. The slices grow
 * with the time between batches, so on a full store commits get half. Merges get an eighth, and
 * reads the rest, or repairs an eighth if no read waits. While commits come, merges and repairs
 * together also leave the thread idle for half of the time, since they share the cores and the disk
 * with all live work.
 *
 * <p>Many small batches cost more than their commits. So a busy store gathers those for a moment.
 */
final class JobQueues {
  /** The askers' windows keep a queue far shorter, unless their streams end again and again. */
  static final int MOST_JOBS = 1 << 16;

  private static final int BATCH_JOBS = 4096;
  private static final long BATCH_BYTES = 4 << 20;
  private static final long SHORTEST_SLICE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_SLICE_NANOS = Duration.ofMillis(50).toNanos();

  /** Each message of commits earns so long a pause, which is less than its round trip. */
  private static final long GATHERING_NANOS_A_JOB = 400_000;

  private static final long LONGEST_GATHERING_NANOS = Duration.ofMillis(2).toNanos();
  private static final long QUIET_AFTER_NANOS = Duration.ofMillis(100).toNanos();

  /** The least that a job is taken to cost, beside {@link Entries#leastNanos}. */
  private static final long JOB_NANOS = 2_000;

  private final List<Queue> queues = Arrays.stream(JobPriority.values()).map(Queue::new).toList();
  private final LongSupplier nanoTime;
  private long lastNumber;
  private long lastCommitAt;
  private long lastBatchAt;

  /** Merges and repairs have used their share until then. */
  private long pausedUntil;

  /** Commits alone begin no batch before then. */
  private long gathersUntil;

  JobQueues(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    gathersUntil = pausedUntil = lastBatchAt = nanoTime.getAsLong();
    lastCommitAt = lastBatchAt - QUIET_AFTER_NANOS;
  }

  /** Returns false if there is no room. */
  <T> boolean add(
      JobPriority priority,
      @Nullable NodeId asker,
      Function<Entries, T> work,
      Consumer<T> done,
      Runnable failed) {
    Queue queue = queueOf(priority);
    if (queue.jobs.size() >= MOST_JOBS) {
      return false;
    }
    long now = nanoTime.getAsLong();
    lastCommitAt = priority == JobPriority.COMMIT ? now : lastCommitAt;
    queue.jobs.add(new Job<>(++lastNumber, now, asker, work, done, failed));
    queue.publish();
    return true;
  }

  /** Its jobs fail, unless they have begun. */
  void abandon(NodeId asker) {
    for (Queue queue : queues) {
      queue.jobs.stream().filter(it -> asker.equals(it.asker)).forEach(it -> it.isWanted = false);
    }
  }

  boolean isEmpty() {
    return queues.stream().allMatch(queue -> queue.jobs.isEmpty());
  }

  /** Thread-safe. */
  QueueLoad loadOf(JobPriority priority) {
    Queue queue = queueOf(priority);
    return QueueLoad.of(queue.depth, queue.oldestSince, nanoTime.getAsLong());
  }

  /** How long jobs that no batch would take now have yet to wait. */
  Duration pause() {
    long until = queueOf(JobPriority.COMMIT).jobs.isEmpty() ? pausedUntil : gathersUntil;
    return Duration.ofNanos(Math.max(0, until - nanoTime.getAsLong()));
  }

  /** Null if no job may run now. The jobs stay here until {@link #onRun}. */
  @Nullable Offer nextOffer() {
    long now = nanoTime.getAsLong();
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
    if (ready.isEmpty()
        || (ready.getLast().priority == JobPriority.COMMIT && now - gathersUntil < 0)) {
      return null;
    }
    List<Slice> slices = ready.stream().map(queue -> sliceOf(queue, now)).toList();
    lastBatchAt = now;
    int commits = queueOf(JobPriority.COMMIT).jobs.size();
    gathersUntil = now + Math.min(commits * GATHERING_NANOS_A_JOB, LONGEST_GATHERING_NANOS);
    return new Offer(slices);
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
    long waited = Math.min(now - lastBatchAt, now - queue.jobs.element().since);
    long nanos = Math.clamp(waited / 8 * eighths, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
    return new Slice(queue, Math.min(nanos / JOB_NANOS, BATCH_JOBS), nanos);
  }

  private Queue queueOf(JobPriority priority) {
    return queues.get(priority.ordinal());
  }

  /** Takes the jobs that have run off their queues. */
  void onRun(Offer offer) {
    for (Slice slice : offer.slices) {
      for (int i = 0; i < slice.jobsRun; i++) {
        slice.queue.jobs.remove();
      }
      slice.queue.publish();
      pausedUntil += slice.queue.isBackground() ? 2 * slice.usedNanos : 0;
    }
  }

  void failAll() {
    for (Queue queue : queues) {
      while (queue.jobs.poll() instanceof Job<?> job) {
        job.failed.run();
      }
      queue.publish();
    }
  }

  /** The two outcomes of a job that has run. One of them is to be run as a step. */
  record Result(Runnable done, Runnable failed) {}

  /** The jobs from which one batch may take. */
  final class Offer {
    private final List<Slice> slices;

    /** The number of the first commit that is not among them. */
    private final long nextCommit;

    private Offer(List<Slice> slices) {
      this.slices = slices;
      Deque<Job<?>> commits = queueOf(JobPriority.COMMIT).jobs;
      nextCommit =
          commits.size() > BATCH_JOBS
              ? slices.getFirst().jobs.getLast().number + 1
              : Long.MAX_VALUE;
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
    List<Result> run(Entries entries) {
      List<Result> results = new ArrayList<>();
      long below = nextCommit;
      for (Slice slice : slices) {
        if (slice.queue.priority != JobPriority.COMMIT) {
          runFor(slice, below, entries, results);
          continue;
        }
        long enough = entries.bytesTouched() + BATCH_BYTES;
        while (slice.next() instanceof Job<?> job && entries.bytesTouched() < enough) {
          results.add(job.run(entries));
          slice.jobsRun++;
        }
        below = slice.next() instanceof Job<?> left ? left.number : below;
      }
      return results;
    }

    private void runFor(Slice slice, long below, Entries entries, List<Result> results) {
      long began = nanoTime.getAsLong();
      long before = entries.leastNanos();
      while (slice.next() instanceof Job<?> job
          && job.number < below
          && slice.usedNanos < slice.nanos) {
        results.add(job.run(entries));
        long least = entries.leastNanos() - before + ++slice.jobsRun * JOB_NANOS;
        slice.usedNanos = Math.max(nanoTime.getAsLong() - began, least);
      }
    }
  }

  private static final class Slice {
    final Queue queue;
    final List<Job<?>> jobs;
    final long nanos;
    int jobsRun;
    long usedNanos;

    Slice(Queue queue, long mostJobs, long nanos) {
      this.queue = queue;
      this.nanos = nanos;
      jobs = queue.jobs.stream().limit(mostJobs).toList();
    }

    @Nullable Job<?> next() {
      return jobsRun < jobs.size() ? jobs.get(jobsRun) : null;
    }
  }

  private static final class Queue {
    final JobPriority priority;
    final Deque<Job<?>> jobs = new ArrayDeque<>();
    volatile int depth;
    volatile long oldestSince;

    Queue(JobPriority priority) {
      this.priority = priority;
    }

    boolean isBackground() {
      return priority == JobPriority.MERGE || priority == JobPriority.REPAIR;
    }

    void publish() {
      if (jobs.peek() instanceof Job<?> oldest) {
        oldestSince = oldest.since;
      }
      depth = jobs.size();
    }
  }

  private static final class Job<T> {
    final long number;
    final long since;
    final @Nullable NodeId asker;
    final Function<Entries, T> work;
    final Consumer<T> done;
    final Runnable failed;
    volatile boolean isWanted = true;

    Job(
        long number,
        long since,
        @Nullable NodeId asker,
        Function<Entries, T> work,
        Consumer<T> done,
        Runnable failed) {
      this.number = number;
      this.since = since;
      this.asker = asker;
      this.work = work;
      this.done = done;
      this.failed = failed;
    }

    Result run(Entries entries) {
      if (!isWanted) {
        return new Result(failed, failed);
      }
      T result = work.apply(entries);
      return new Result(() -> done.accept(result), failed);
    }
  }
}
