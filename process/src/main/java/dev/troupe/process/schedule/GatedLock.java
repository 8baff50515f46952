package dev.troupe.process.schedule;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A lock that crowds of processes share with a thread that must never wait long. It is reentrant,
 * and for sections that never block.
 *
 * <p>A monitor wakes its waiters one by one, and each virtual thread among them must first get a
 * carrier. Behind thousands of those the network's thread would wait for seconds. A {@link
 * BriefLock} has no such queue, but a crowd that spins at it keeps its holder from running. So the
 * crowd queues at a gate, and only the first goes on to the lock.
 */
public final class GatedLock {
  private final Object gate = new Object();
  private final BriefLock lock = new BriefLock();

  /** Racy, but a thread finds itself here only if it holds the lock. */
  private @Nullable Thread owner;

  /**
   * Runs a section ahead of the crowd. That is for the few, and for anybody who holds another lock
   * that the network's thread takes.
   */
  public void run(Runnable section) {
    var _ = get(returningTrue(section));
  }

  /** Like {@link #run}, with a result. */
  public <T> T get(Supplier<T> section) {
    if (owner == Thread.currentThread()) {
      return section.get();
    }
    lock.lock();
    try {
      owner = Thread.currentThread();
      return section.get();
    } finally {
      owner = null;
      lock.unlock();
    }
  }

  /** Runs a section that any number of processes may want at once. Only virtual threads queue. */
  public void runInTurn(Runnable section) {
    var _ = getInTurn(returningTrue(section));
  }

  /** Like {@link #runInTurn}, with a result. */
  public <T> T getInTurn(Supplier<T> section) {
    if (!Thread.currentThread().isVirtual() || owner == Thread.currentThread()) {
      return get(section);
    }
    Worker worker = Worker.current();
    if (worker != null) {
      worker.onGateReached();
    }
    synchronized (gate) {
      if (worker != null) {
        worker.onGatePassed();
      }
      return get(section);
    }
  }

  private static Supplier<Boolean> returningTrue(Runnable section) {
    return () -> {
      section.run();
      return true;
    };
  }
}
