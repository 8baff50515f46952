package dev.troupe.log.store;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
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
  private static final long HUNG_NANOS = Duration.ofSeconds(20).toNanos();
  private static final Duration BEFORE_REOPENING = Duration.ofSeconds(1);

  private final Host<?> host;
  private final Storage storage;
  private final Runnable onLost;

  /** Bounded by the askers' windows. */
  private final Deque<Job<?>> waiting = new ArrayDeque<>();

  /** Only the batch that is running touches these two. */
  private @Nullable Table table;

  private boolean isDamaged;

  private volatile long batchBegan;
  private volatile boolean isBusy;
  private boolean hasServed;
  private boolean isResting;
  private volatile boolean isFailing;

  /**
   * {@code onLost} runs when contents that this start has used turn out to be damaged, and so are
   * given up. Damage that is found sooner is no worse than an empty disk.
   */
  public Store(Host<?> host, Storage storage, Runnable onLost) {
    this.host = host;
    this.storage = storage;
    this.onLost = onLost;
  }

  /** Runs one of the two callbacks, as a later step. A job that has failed may yet take effect. */
  public <T> void submit(Function<Entries, T> work, Consumer<T> done, Runnable failed) {
    if (isResting) {
      host.execute(failed);
      return;
    }
    waiting.add(new Job<>(work, done, failed));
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
    isBusy = !waiting.isEmpty();
    if (isBusy) {
      List<Job<?>> batch = waiting.stream().limit(BATCH_JOBS).toList();
      host.offload(() -> run(batch), this::onSynced, this::onFailed);
    }
  }

  private List<Runnable> run(List<Job<?>> batch) {
    try {
      var entries = new Entries(open());
      List<Runnable> results = new ArrayList<>(batch.size());
      for (int i = 0; i < batch.size() && entries.bytesTouched() < BATCH_BYTES; i++) {
        results.add(batch.get(i).run(entries));
      }
      entries.sync();
      return results;
    } catch (StorageException failure) {
      table = null;
      isDamaged |= failure.isDamaged();
      throw failure;
    }
  }

  private Table open() {
    if (isDamaged) {
      storage.setAside();
      isDamaged = false;
    }
    if (table == null) {
      table = storage.open();
    }
    return table;
  }

  private void onSynced(List<Runnable> results) {
    if (isFailing) {
      isFailing = false;
      LOG.info("The disk of the logs works again");
    }
    hasServed = true;
    results.forEach(_ -> waiting.remove());
    runNext();
    results.forEach(Runnable::run);
  }

  private void onFailed(Exception failure) {
    if (!(failure instanceof StorageException ofDisk)) {
      throw new IllegalStateException("The store of the logs has thrown", failure);
    }
    if (ofDisk.isDamaged()) {
      LOG.error("The logs are damaged, so they are set aside and fetched again", failure);
      if (hasServed) {
        onLost.run();
      }
    } else if (!isFailing) {
      LOG.error("The disk of the logs fails, so other nodes must store what is saved", failure);
    }
    isFailing = true;
    isBusy = false;
    isResting = true;
    host.schedule(BEFORE_REOPENING, () -> isResting = false);
    while (waiting.poll() instanceof Job<?> job) {
      job.failed().run();
    }
  }

  private record Job<T>(Function<Entries, T> work, Consumer<T> done, Runnable failed) {
    Runnable run(Entries entries) {
      T result = work.apply(entries);
      return () -> done.accept(result);
    }
  }
}
