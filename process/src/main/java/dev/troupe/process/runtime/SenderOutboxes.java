package dev.troupe.process.runtime;

import dev.troupe.process.schedule.OwnThreads;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The outboxes of a node's threads, and the weight of all outboxes. Thread-safe.
 *
 * <p>Each of the application's threads is a sender. Troupe's own threads are one sender together,
 * since a chain of callbacks moves from one to another. But one callback must not hold up all
 * others, so an entry that may be for anybody takes its place there only when it is resolved.
 */
public final class SenderOutboxes {
  /** As much as a congested stream takes from all senders. */
  private static final long SHARED_HIGH_MARK = 32 << 20;

  private final Engine engine;
  private final SenderOutbox shared;

  /** Only those that have entries. */
  private final Map<Object, SenderOutbox> byThread = new ConcurrentHashMap<>();

  private final AtomicLong waitingBytes = new AtomicLong();

  SenderOutboxes(Engine engine) {
    this.engine = engine;
    shared = new SenderOutbox(engine, null, this, SHARED_HIGH_MARK);
  }

  /** The weight of the messages that wait in all outboxes, those of processes too. */
  public long waitingBytes() {
    return waitingBytes.get();
  }

  boolean isShared(SenderOutbox outbox) {
    return outbox == shared;
  }

  void count(long bytes) {
    waitingBytes.addAndGet(bytes);
  }

  /** The calling thread's, if it has entries. */
  @Nullable SenderOutbox inUse() {
    return byThread.isEmpty()
        ? null
        : byThread.get(OwnThreads.includeCaller() ? this : Thread.currentThread());
  }

  SenderOutbox ofThread() {
    if (OwnThreads.includeCaller()) {
      return shared;
    }
    return inUse() instanceof SenderOutbox own
        ? own
        : new SenderOutbox(engine, null, Thread.currentThread(), SenderOutbox.HIGH_MARK);
  }

  boolean put(Object key, SenderOutbox outbox) {
    return byThread.putIfAbsent(key, outbox) == null;
  }

  void remove(Object key) {
    byThread.remove(key);
  }
}
