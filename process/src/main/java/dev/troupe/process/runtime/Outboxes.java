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
public final class Outboxes {
  /** As much as a congested stream takes from all senders. */
  private static final long SHARED_HIGH_MARK = 32 << 20;

  private final Engine engine;
  private final Outbox shared;

  /** Only those that have entries. */
  private final Map<Object, Outbox> byThread = new ConcurrentHashMap<>();

  private final AtomicLong waitingBytes = new AtomicLong();

  Outboxes(Engine engine) {
    this.engine = engine;
    shared = new Outbox(engine, null, this, SHARED_HIGH_MARK);
  }

  /** The weight of the messages that wait in all outboxes, those of processes too. */
  public long waitingBytes() {
    return waitingBytes.get();
  }

  boolean isShared(Outbox outbox) {
    return outbox == shared;
  }

  void count(long bytes) {
    waitingBytes.addAndGet(bytes);
  }

  /** The calling thread's, if it has entries. */
  @Nullable Outbox inUse() {
    return byThread.isEmpty()
        ? null
        : byThread.get(OwnThreads.includeCaller() ? this : Thread.currentThread());
  }

  Outbox ofThread() {
    if (OwnThreads.includeCaller()) {
      return shared;
    }
    return inUse() instanceof Outbox own
        ? own
        : new Outbox(engine, null, Thread.currentThread(), Outbox.HIGH_MARK);
  }

  boolean put(Object key, Outbox outbox) {
    return byThread.putIfAbsent(key, outbox) == null;
  }

  void remove(Object key) {
    byThread.remove(key);
  }
}
