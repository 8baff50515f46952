package dev.troupe.log.store;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.disk.StorageException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs jobs on the disk, in order and off the protocol's thread. All that have gathered during one
 * sync share the next. It opens the disk for its first job, so a node without logs has none.
 *
 * <p>Invariant: a job's result is handed over only once all that it has seen is synced. After
 * damage, the owner is told before any job sees the empty store that takes its place.
 */
public final class Store {
  private static final Logger LOG = LoggerFactory.getLogger(Store.class);
  private static final int BATCH_JOBS = 4096;
  private static final long BATCH_BYTES = 4 << 20;
  private static final int UNHURRIED_JOBS = 64;
  private static final long UNHURRIED_BYTES = 1 << 20;
  private static final long HUNG_NANOS = Duration.ofSeconds(20).toNanos();
  private static final Duration BEFORE_REOPENING = Duration.ofSeconds(1);

  private final Host<?> host;
  private final Storage storage;
  private final Consumer<Boolean> onLost;

  /** Bounded by the askers' windows. */
  private final Deque<Job<?>> waiting = new ArrayDeque<>();

  private final Deque<Job<?>> unhurried = new ArrayDeque<>();

  /** Only the batch that is running touches these two. */
  private @Nullable Entries entries;

  private boolean isDamaged;

  private volatile long batchBegan;
  private volatile boolean isBusy;
  private boolean hasServed;
  private boolean isResting;
  private volatile boolean isFailing;

  /**
   * {@code onLost} runs when the contents turn out to be damaged, and so are given up. It is told
   * whether this start has used them.
   */
  public Store(Host<?> host, Storage storage, Consumer<Boolean> onLost) {
    this.host = host;
    this.storage = storage;
    this.onLost = onLost;
  }

  /** Runs one of the two callbacks, as a later step. A job that has failed may yet take effect. */
  public <T> void submit(Function<Entries, T> work, Consumer<T> done, Runnable failed) {
    add(waiting, new Job<>(work, done, failed));
  }

  /** The same for reads and repairs. Each sync takes only a few, so commits overtake them. */
  public <T> void submitUnhurried(Function<Entries, T> work, Consumer<T> done, Runnable failed) {
    add(unhurried, new Job<>(work, done, failed));
  }

  private void add(Deque<Job<?>> queue, Job<?> job) {
    if (isResting) {
      host.execute(job.failed());
      return;
    }
    queue.add(job);
    if (!isBusy) {
      batchBegan = host.nanoTime();
      isBusy = true;
      host.execute(this::runNext); // So that the rest of a message joins this batch.
    }
  }

  /** Whether the last use of the disk has failed, or does not return. Thread-safe. */
  public boolean isFailing() {
    return isFailing || (isBusy && host.nanoTime() - batchBegan > HUNG_NANOS);
  }

  private void runNext() {
    batchBegan = host.nanoTime();
    isBusy = !waiting.isEmpty() || !unhurried.isEmpty();
    if (isBusy) {
      List<Job<?>> first = waiting.stream().limit(BATCH_JOBS).toList();
      List<Job<?>> then = unhurried.stream().limit(UNHURRIED_JOBS).toList();
      host.offload(() -> run(first, then), this::onSynced, this::onFailed);
    }
  }

  private Batch run(List<Job<?>> first, List<Job<?>> then) {
    try {
      Entries open = open();
      return new Batch(
          run(open, first, BATCH_BYTES), run(open, then, UNHURRIED_BYTES), open.sync());
    } catch (StorageException failure) {
      entries = null;
      isDamaged |= failure.isDamaged();
      throw failure;
    }
  }

  private static List<Runnable> run(Entries open, List<Job<?>> jobs, long bytes) {
    long enough = open.bytesTouched() + bytes;
    List<Runnable> results = new ArrayList<>(jobs.size());
    for (int i = 0; i < jobs.size() && open.bytesTouched() < enough; i++) {
      results.add(jobs.get(i).run(open));
    }
    return results;
  }

  private Entries open() {
    if (isDamaged) {
      storage.setAside();
      isDamaged = false;
    }
    if (entries == null) {
      entries = new Entries(storage.open(), storage.memoryBytes() / 2);
    }
    return entries;
  }

  private void onSynced(Batch batch) {
    if (isFailing && (batch.hasWritten() || !batch.first().isEmpty())) {
      isFailing = false;
      LOG.info("The disk of the logs works again");
    }
    hasServed |= batch.hasWritten() || !batch.first().isEmpty();
    batch.first().forEach(_ -> waiting.remove());
    batch.then().forEach(_ -> unhurried.remove());
    runNext();
    batch.first().forEach(Runnable::run);
    batch.then().forEach(Runnable::run);
  }

  private void onFailed(Exception failure) {
    if (!(failure instanceof StorageException ofDisk)) {
      throw new IllegalStateException("The store of the logs has thrown", failure);
    }
    if (ofDisk.isDamaged()) {
      LOG.error("The logs are damaged, so they are set aside and fetched again", failure);
      onLost.accept(hasServed);
    } else if (!isFailing) {
      LOG.error("The disk of the logs fails, so other nodes must store what is saved", failure);
    }
    isFailing = true;
    isBusy = false;
    isResting = true;
    host.schedule(BEFORE_REOPENING, () -> isResting = false);
    for (Deque<Job<?>> queue : List.of(waiting, unhurried)) {
      while (queue.poll() instanceof Job<?> job) {
        job.failed().run();
      }
    }
  }

  /** The results of the jobs of either queue. */
  private record Batch(List<Runnable> first, List<Runnable> then, boolean hasWritten) {}

  private record Job<T>(Function<Entries, T> work, Consumer<T> done, Runnable failed) {
    Runnable run(Entries entries) {
      T result = work.apply(entries);
      return () -> done.accept(result);
    }
  }
}
