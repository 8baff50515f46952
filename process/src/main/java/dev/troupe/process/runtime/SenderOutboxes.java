package dev.troupe.process.runtime;

import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.OutboxOwner;
import dev.troupe.process.spi.SenderOutbox;
import dev.troupe.process.spi.TaskEngine;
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
final class SenderOutboxes {
  /** As much as a congested stream takes from one sender. */
  private static final long HIGH_MARK = 256 << 10;

  /** As much as a congested stream takes from all senders. */
  private static final long SHARED_HIGH_MARK = 32 << 20;

  private final TaskEngine engine;
  private final SenderOutbox shared;

  /** Only those that have entries. */
  private final Map<Object, SenderOutbox> byThread = new ConcurrentHashMap<>();

  private final AtomicLong waitingBytes = new AtomicLong();

  SenderOutboxes(TaskEngine engine) {
    this.engine = engine;
    shared = new SenderOutbox(engine, new ThreadOwner(this), SHARED_HIGH_MARK, waitingBytes);
  }

  /** The weight of the messages that wait in all outboxes, those of processes too. */
  long waitingBytes() {
    return waitingBytes.get();
  }

  /** The calling thread's, if it has entries. */
  @Nullable SenderOutbox inUse() {
    return byThread.isEmpty()
        ? null
        : byThread.get(OwnThreads.includeCaller() ? this : Thread.currentThread());
  }

  SenderOutbox newFor(OutboxOwner owner) {
    return new SenderOutbox(engine, owner, HIGH_MARK, waitingBytes);
  }

  SenderOutbox ofThread() {
    if (OwnThreads.includeCaller()) {
      return shared;
    }
    return inUse() instanceof SenderOutbox own
        ? own
        : newFor(new ThreadOwner(Thread.currentThread()));
  }

  private final class ThreadOwner implements OutboxOwner {
    private final Object key;

    ThreadOwner(Object key) {
      this.key = key;
    }

    @Override
    public boolean attach(Attachment outbox) {
      return byThread.putIfAbsent(key, (SenderOutbox) outbox) == null;
    }

    @Override
    public void detach(Attachment outbox) {
      byThread.remove(key);
    }

    @Override
    public boolean isShared() {
      return key == SenderOutboxes.this;
    }
  }
}
