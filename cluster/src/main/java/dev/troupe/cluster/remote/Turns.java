package dev.troupe.cluster.remote;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.Stream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lets backlogs that no thread is sending, so that the {@link Throttle} cannot hold them back, into
 * a stream one slice at a time. Each has one entry here at most. Thread-safe.
 *
 * <p>Invariant: the stream has been clear between any two turns. A turn is not taken back if others
 * have filled the stream again meanwhile, so they cannot starve it.
 */
final class Turns {
  private final Stream stream;
  private final Executor workers;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  /** Those that wait, and the one that runs. */
  private final AtomicInteger open = new AtomicInteger();

  Turns(Stream stream, Executor workers) {
    this.stream = stream;
    this.workers = workers;
  }

  void add(Runnable task) {
    waiting.add(task);
    if (open.getAndIncrement() == 0) {
      awaitNext();
    }
  }

  private void awaitNext() {
    stream.whenClear(Lane.LIVE, () -> workers.execute(this::runNext));
  }

  private void runNext() {
    try {
      waiting.remove().run();
    } finally {
      if (open.decrementAndGet() > 0) {
        awaitNext();
      }
    }
  }
}
