package dev.troupe.cluster.remote;

import dev.troupe.process.schedule.Wait;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** Senders that wait for one event of the network's thread. Thread-safe, and it takes no lock. */
final class WaitingSenders {
  /** The network's thread has no time to wake more, and leaves them to a worker. */
  private static final int WOKEN_AT_ONCE = 64;

  private final Queue<Wait> waiting = new ConcurrentLinkedQueue<>();
  private volatile boolean released;

  /** Blocks until the release, and returns false if that takes longer than {@code nanos}. */
  boolean await(long nanos) {
    Wait wait = new Wait();
    waiting.add(wait);
    if (!released) {
      wait.await(nanos);
    }
    return released;
  }

  void release(Executor workers) {
    released = true;
    wake(WOKEN_AT_ONCE);
    if (!waiting.isEmpty()) {
      workers.execute(() -> wake(Integer.MAX_VALUE));
    }
  }

  private void wake(int most) {
    for (int woken = 0; woken < most && waiting.poll() instanceof Wait wait; woken++) {
      wait.open();
    }
  }
}
