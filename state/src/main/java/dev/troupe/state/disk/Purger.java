package dev.troupe.state.disk;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Does the {@linkplain Table#purge purges} of one open database, on a thread that lives while some
 * are due. Those that wait together are one compaction. Thread-safe.
 */
final class Purger implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Purger.class);

  /** From the beginning of one to that of the next. */
  private static final long LEAST_PERIOD_NANOS = Duration.ofMinutes(5).toNanos();

  /** They take one part of the time in so many, unless a wish would then wait for too long. */
  private static final int REST = 20;

  /** Of an erasure's 15 minutes, the rest is for its way here and for copies that were dropped. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofMinutes(9).toNanos();

  private record Wish(boolean withPiledUp, CompletableFuture<Boolean> done) {}

  private final RocksDB database;
  private final BulkFamilies families;
  private final LongSupplier freeBytes;
  private final CompactRangeOptions options =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);

  private @Nullable Wish next;
  private boolean isRunning;
  private boolean isClosed;
  private long mayBeginAt = System.nanoTime();

  Purger(RocksDB database, BulkFamilies families, LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    this.database = database;
    this.families = families;
  }

  synchronized Future<?> purge(boolean withPiledUp) {
    next =
        next == null
            ? new Wish(withPiledUp, new CompletableFuture<>())
            : new Wish(withPiledUp || next.withPiledUp, next.done);
    if (!isRunning) {
      isRunning = true;
      Thread.ofPlatform().name("troupe-purge").daemon().start(this::run);
    }
    return next.done;
  }

  private void run() {
    while (awaitNext() instanceof Wish wish) {
      long began = System.nanoTime();
      try {
        families.purge(database, wish.withPiledUp, freeBytes.getAsLong(), options);
        wish.done.complete(true);
      } catch (RocksDBException failure) {
        LOG.atLevel(options.canceled() ? Level.DEBUG : Level.WARN)
            .log(
                "Deleted messages stay in the files of the logs for now: {}", failure.getMessage());
        wish.done.completeExceptionally(failure);
      }
      synchronized (this) {
        mayBeginAt = began + periodAfter(System.nanoTime() - began);
      }
    }
  }

  /** A wish that has just missed one waits for this period, and then for all of the next. */
  static long periodAfter(long tookNanos) {
    return Math.max(LEAST_PERIOD_NANOS, Math.min(REST * tookNanos, LONGEST_WAIT_NANOS - tookNanos));
  }

  private synchronized @Nullable Wish awaitNext() {
    try {
      while (next != null && !isClosed && mayBeginAt - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, mayBeginAt - System.nanoTime());
      }
    } catch (InterruptedException _) {
      // Nobody else knows this thread.
    }
    Wish taken = isClosed ? null : next;
    next = null;
    isRunning = taken != null;
    notifyAll();
    return taken;
  }

  /** Ends the one that is under way, and returns once the database may be closed. */
  @Override
  public synchronized void close() {
    isClosed = true;
    options.setCanceled(true);
    notifyAll();
    boolean wasInterrupted = false;
    while (isRunning) {
      try {
        wait();
      } catch (InterruptedException _) {
        wasInterrupted = true;
      }
    }
    options.close();
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
