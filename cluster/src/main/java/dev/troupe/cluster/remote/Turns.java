package dev.troupe.cluster.remote;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.Stream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Lets backlogs that no thread is sending, so that the {@link SenderThrottle} cannot hold them
 * back, into a stream one slice at a time. Each has one entry here at most. Thread-safe.
 *
 * <p>Invariant: the stream has been clear between any two rounds of turns. A round is not taken
 * back if others have filled the stream again meanwhile, so they cannot starve it. It goes on until
 * it has added its share, since a busy stream clears too seldom for each small backlog to have one.
 */
final class Turns {
  private static final long ROUND_BYTES = 512 << 10;

  private final Stream stream;
  private final Executor workers;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  /** Those that wait, and those of the present round. */
  private final AtomicInteger open = new AtomicInteger();

  /** The thread of the present round, which alone touches {@link #bytesInRound}. */
  private volatile @Nullable Thread runner;

  private long bytesInRound;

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

  /** The calling thread has sent a frame. */
  void count(int bytes) {
    if (Thread.currentThread().equals(runner)) {
      bytesInRound += bytes;
    }
  }

  private void awaitNext() {
    stream.whenClear(Lane.LIVE, () -> workers.execute(this::runRound));
  }

  /** A task that is added meanwhile waits for the next round. */
  private void runRound() {
    int due = open.get();
    int taken = 0;
    runner = Thread.currentThread();
    bytesInRound = 0;
    try {
      while (taken < due && bytesInRound < ROUND_BYTES) {
        taken++;
        waiting.remove().run();
      }
    } finally {
      runner = null;
      if (open.addAndGet(-taken) > 0) {
        awaitNext();
      }
    }
  }
}
