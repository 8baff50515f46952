package dev.troupe.log.runtime;

import dev.troupe.log.RecordStore;
import dev.troupe.log.holder.LogHolder;
import dev.troupe.log.protocol.HolderProtocol;
import dev.troupe.log.protocol.LogProtocol;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.retention.RetentionTerms;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.process.time.LogThrottle;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all logs on one node share. Thread-safe. */
final class LogContext {
  private static final Logger LOG = LoggerFactory.getLogger(LogService.class);

  final TaskEngine engine;
  final LogProtocol protocol;
  final LogHolder holder;
  final RetentionTerms retention;
  private final HolderProtocol holding;
  final ReminderClock reminderClock;
  final Settling settling;
  final int copies;
  final Duration abandonedAfter;
  final LongAdder saves = new LongAdder();
  final LongAdder failures = new LongAdder();
  final Semaphore recordReads = new Semaphore(RecordStore.MAX_OPEN);
  final Semaphore recordWrites = new Semaphore(RecordStore.MAX_OPEN);

  /** The size of the records whose commits are open. */
  final AtomicLong committedBytes = new AtomicLong();

  private final Set<CompletableFuture<?>> open = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;
  private final LogThrottle warnings = new LogThrottle(Duration.ofSeconds(10));

  LogContext(
      TaskEngine engine, LogProtocol protocol, HolderProtocol holding, LogSettings settings) {
    copies = settings.copies();
    abandonedAfter = settings.abandonedAfter();
    this.engine = engine;
    this.protocol = protocol;
    this.holding = holding;
    holder = holding.holder;
    settling = new Settling(holder);
    retention = holding.retention;
    reminderClock = new ReminderClock(engine, holding);
  }

  /** Runs a step of the holder. Each log has at most a few waiting. */
  void post(Runnable step) {
    holding.intake.add(step);
  }

  /** Runs a step of the {@link #protocol}, which reads. */
  void postRead(Runnable step) {
    protocol.intake.add(step);
  }

  /** A future that fails if the node is closed first. */
  <T> CompletableFuture<T> newFuture() {
    var future = new CompletableFuture<T>();
    open.add(future);
    var _ = future.whenComplete((_, _) -> open.remove(future));
    if (isClosed) {
      close();
    }
    return future;
  }

  void close() {
    isClosed = true;
    var closed = new IllegalStateException("The node has been closed");
    open.forEach(future -> future.completeExceptionally(closed));
  }

  /** In a step of the holder. Logs fail in crowds, so few are told of. */
  void onFailure(String name, String why) {
    failures.increment();
    if (warnings.admits(engine.nanoTime())) {
      LOG.warn(
          "Gave up '{}', since its saved state cannot be loaded or written: {}. It will be started again. That has happened {} times on this node",
          name,
          why,
          failures.sum());
    }
  }
}
