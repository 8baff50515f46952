package dev.troupe.topics.owner;

import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.process.time.LogThrottle;
import dev.troupe.topics.log.KeyFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node's {@linkplain StoredKeys indexes of keys} share: heap, a file, reads, and threads
 * that may wait for them. Thread-safe. It never calls an index under its own lock.
 *
 * <p>Once they have five eighths of their heap, those that have been idle the longest move their
 * keys into the file, and large reads wait for that. If they pass the whole even so, as beside a
 * disk that is full or hangs, one that has over half is dropped, and then the idlest.
 */
public final class StoredKeysPool {
  private static final Logger LOG = LoggerFactory.getLogger(StoredKeysPool.class);

  /** A thousand topics a second may want theirs, and a read in a recovery takes a third of one. */
  private static final int MOST_READS = 512;

  private static final int MOST_WAITING = 2 * MOST_READS;

  /** What a key takes from its read until it is in an index. */
  private static final int BYTES_A_KEY_READ = 96;

  /** A read of so few keys does not wait for room. */
  private static final int FEW_KEYS = 64;

  private static final long AFTER_A_FAILED_WRITE = Duration.ofSeconds(5).toNanos();

  private record Use(StoredKeys index, long idleFor) {}

  private record Read(long bytes, Supplier<CompletableFuture<?>> begin) {}

  private final TaskEngine engine;
  private final long mostBytes;
  private final Map<StoredKeys, Long> all = new LinkedHashMap<>();
  private final Semaphore waiters = new Semaphore(MOST_WAITING);

  /** An index has one page here, and seldom a look at what has expired. */
  private final Queue<Read> smallReads = new ArrayDeque<>();

  private final Queue<Read> largeReads = new ArrayDeque<>();
  private final LogThrottle warnings = new LogThrottle(Duration.ofMinutes(1));
  private volatile @Nullable KeyFile file;
  private int openReads;
  private long bytesBeingRead;
  private long bytes;
  private boolean isEvicting;
  private boolean isFiling;
  private long mayFileFrom;
  private volatile boolean areAllKeysWanted;

  public StoredKeysPool(TaskEngine engine, long mostBytes) {
    this.engine = engine;
    this.mostBytes = mostBytes;
    mayFileFrom = now();
  }

  /** Call it before any topic runs. */
  public void spillInto(KeyFile keys) {
    file = keys;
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

  /** Makes a read of about so many keys on a worker, once few others are open. */
  synchronized void inTurn(int keys, Supplier<CompletableFuture<?>> read) {
    if (keys <= FEW_KEYS) {
      smallReads.add(new Read(0, read));
    } else {
      largeReads.add(new Read((long) keys * BYTES_A_KEY_READ, read));
    }
    beginReads();
  }

  /** Only an index that has filed keys has any such task. */
  void onFile(Consumer<KeyFile> task) {
    KeyFile keys = Objects.requireNonNull(file);
    keys.execute(() -> task.accept(keys));
  }

  void warn(IOException failure) {
    if (warnings.admits(now())) {
      LOG.warn(
          "The topics' older keys cannot be kept on this node's disk. Requests with a key and no recent position may be refused as overloaded meanwhile",
          failure);
    }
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

  synchronized void onResized(StoredKeys index, long by, long to) {
    bytes += by;
    var _ = to == 0 ? all.remove(index) : all.put(index, to);
    if (by > 0 && bytes > mostBytes && !isEvicting) {
      isEvicting = true;
      engine.execute(this::evict);
    }
    if (by > 0 && isCrowded()) {
      beginFiling();
    }
  }

  /** An index may grow by half in one step, which must still fit. */
  private boolean isCrowded() {
    return bytes > mostBytes / 8 * 5;
  }

  private void beginFiling() {
    if (file != null && !isFiling && now() - mayFileFrom >= 0) {
      isFiling = true;
      onFile(keys -> fileNext(new ArrayDeque<>(idlestFirst()), keys));
    }
  }

  /** Each step is a task of its own, so that searches come between them. */
  private void fileNext(Queue<StoredKeys> line, KeyFile keys) {
    try {
      if (line.isEmpty() || !hasOver(mostBytes / 2)) {
        onFiled(0);
        return;
      }
      if (!line.element().file(keys)) {
        line.remove();
      }
      keys.execute(() -> fileNext(line, keys));
    } catch (IOException failure) {
      warn(failure);
      onFiled(AFTER_A_FAILED_WRITE);
    }
  }

  private synchronized void onFiled(long rest) {
    isFiling = false;
    mayFileFrom = now() + rest;
    beginReads();
  }

  private void beginReads() {
    while (openReads < MOST_READS && nextRead() instanceof Read next) {
      openReads++;
      bytesBeingRead += next.bytes();
      engine.execute(
          () -> {
            var _ = next.begin().get().whenComplete((_, _) -> onRead(next));
          });
    }
  }

  /** An index has one small read at most, so those cannot keep the large ones waiting for long. */
  private @Nullable Read nextRead() {
    if (!smallReads.isEmpty()) {
      return smallReads.remove();
    }
    boolean waitsForTheFile = isFiling && isCrowded();
    return !waitsForTheFile && bytesBeingRead < mostBytes / 4 ? largeReads.poll() : null;
  }

  private synchronized void onRead(Read read) {
    openReads--;
    bytesBeingRead -= read.bytes();
    beginReads();
  }

  /** It leaves some room, so that the next growth need not sort them all again. */
  private void evict() {
    List<StoredKeys> overHalf;
    synchronized (this) {
      isEvicting = false;
      overHalf =
          all.entrySet().stream()
              .filter(it -> it.getValue() > mostBytes / 2)
              .map(Map.Entry::getKey)
              .toList();
    }
    overHalf.forEach(StoredKeys::drop);
    for (StoredKeys index : idlestFirst()) {
      if (hasOver(mostBytes / 8 * 7)) {
        index.drop();
      }
    }
  }

  private List<StoredKeys> idlestFirst() {
    List<Use> uses;
    synchronized (this) {
      long now = now();
      uses = all.keySet().stream().map(it -> new Use(it, now - it.usedAt())).toList();
    }
    return uses.stream()
        .sorted(Comparator.comparingLong(Use::idleFor).reversed())
        .map(Use::index)
        .toList();
  }

  private synchronized boolean hasOver(long some) {
    return bytes > some;
  }
}
