package dev.troupe.topics.owner;

import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.topics.wire.TopicName;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node's {@linkplain StoredKeys indexes of keys} share: heap, reads, and threads that may
 * wait for them. Thread-safe. It never calls an index under its own lock.
 */
public final class StoredKeysPool {
  private static final Logger LOG = LoggerFactory.getLogger(StoredKeysPool.class);

  /** A thousand topics a second may want theirs, and a read in a recovery takes a third of one. */
  private static final int MOST_READS = 512;

  private static final int MOST_WAITING = 2 * MOST_READS;

  private record Use(StoredKeys index, long idleFor) {}

  private final TaskEngine engine;
  private final long mostBytes;
  private final Set<StoredKeys> all = new LinkedHashSet<>();
  private final Semaphore waiters = new Semaphore(MOST_WAITING);

  /** An index has one page here, and seldom a look at what has expired. */
  private final Queue<Supplier<CompletableFuture<?>>> reads = new ArrayDeque<>();

  private int openReads;
  private long bytes;
  private boolean isEvicting;
  private volatile boolean areAllKeysWanted;

  /** Beyond {@code mostBytes}, the indexes that have been idle the longest are dropped. */
  public StoredKeysPool(TaskEngine engine, long mostBytes) {
    this.engine = engine;
    this.mostBytes = mostBytes;
  }

  long now() {
    return engine.nanoTime();
  }

  void onRequestWithoutPosition() {
    if (!areAllKeysWanted) {
      areAllKeysWanted = true;
    }
  }

  /** Whether a request with a key has ever come to this node without a position. */
  boolean areAllKeysWanted() {
    return areAllKeysWanted;
  }

  /** Makes a read on a worker, once few others are open. */
  synchronized void inTurn(Supplier<CompletableFuture<?>> read) {
    reads.add(read);
    beginReads();
  }

  /** Blocks, unless many others do. Returns whether the result has come in time, and is true. */
  boolean await(CompletableFuture<Boolean> result, long nanos) {
    if (!result.isDone() && waiters.tryAcquire()) {
      try {
        var over = new Wait();
        var _ = result.thenRun(over::open);
        engine.await(over, nanos);
      } finally {
        waiters.release();
      }
    }
    return result.getNow(false);
  }

  /** Whether one topic's index may be so large. */
  boolean admits(TopicName topic, long itsBytes) {
    if (itsBytes > mostBytes) {
      LOG.warn(
          "The keys of topic {} need more than {} MiB of heap, so it refuses each request with a key as too late, unless that brings a recent position. Give the nodes more heap, or keep less of the topic",
          topic,
          mostBytes >> 20);
    }
    return itsBytes <= mostBytes;
  }

  synchronized void onResized(StoredKeys index, long by, long to) {
    bytes += by;
    var _ = to == 0 ? all.remove(index) : all.add(index);
    if (bytes > mostBytes && !isEvicting) {
      isEvicting = true;
      engine.execute(this::evict);
    }
  }

  private void beginReads() {
    while (openReads < MOST_READS && !reads.isEmpty()) {
      Supplier<CompletableFuture<?>> next = reads.remove();
      openReads++;
      engine.execute(
          () -> {
            var _ = next.get().whenComplete((_, _) -> onRead());
          });
    }
  }

  private synchronized void onRead() {
    openReads--;
    beginReads();
  }

  /** It leaves some room, so that the next growth need not sort them all again. */
  private void evict() {
    List<Use> uses;
    synchronized (this) {
      isEvicting = false;
      long now = now();
      uses = all.stream().map(it -> new Use(it, now - it.usedAt())).toList();
    }
    uses.stream()
        .sorted(Comparator.comparingLong(Use::idleFor).reversed())
        .limit(Math.max(0, uses.size() - 1))
        .forEachOrdered(
            use -> {
              if (isNearlyFull()) {
                use.index().drop();
              }
            });
  }

  private synchronized boolean isNearlyFull() {
    return bytes > mostBytes / 8 * 7;
  }
}
