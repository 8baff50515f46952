package dev.troupe.cluster.remote;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.Stream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Lets backlogs into one lane of a stream a slice at a time, on a worker and the oldest first. They
 * have no sender that could be held back. Each has one entry here at most. Thread-safe.
 *
 * <p>Invariant: the lane has been clear between any two rounds of turns. A round is not taken back
 * if others have filled the lane again meanwhile, so they cannot starve it. It goes on until it has
 * added its share, since a busy lane clears too seldom for each small backlog to have one.
 */
public final class Turns {
  private static final int MOST_A_STEP = 256;

  private final Executor whenClear;
  private final long shareBytes;
  private final Executor workers;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  /** Those that wait, and those of the present round. */
  private final AtomicInteger open = new AtomicInteger();

  /** The thread of the present round, which alone touches {@link #bytesInRound}. */
  private volatile @Nullable Thread runner;

  private long bytesInRound;

  /** A round adds about {@code shareBytes} to the lane. */
  public Turns(Stream stream, Lane lane, long shareBytes, Executor workers) {
    this(task -> stream.whenClear(lane, task), shareBytes, workers);
  }

  Turns(Executor whenClear, long shareBytes, Executor workers) {
    this.whenClear = whenClear;
    this.shareBytes = shareBytes;
    this.workers = workers;
  }

  /** Runs a task in its turn. What it sends must be {@linkplain #count counted}. */
  public void add(Runnable task) {
    waiting.add(task);
    if (open.getAndIncrement() == 0) {
      awaitNext();
    }
  }

  /** The calling thread has sent a frame. */
  public void count(int bytes) {
    if (Thread.currentThread().equals(runner)) {
      bytesInRound += bytes;
    }
  }

  private void awaitNext() {
    whenClear.execute(() -> workers.execute(this::beginRound));
  }

  /** A task that is added meanwhile waits for the next round. */
  private void beginRound() {
    bytesInRound = 0;
    runStep(open.get());
  }

  private void runStep(int due) {
    int taken = 0;
    runner = Thread.currentThread();
    try {
      while (taken < Math.min(due, MOST_A_STEP) && bytesInRound < shareBytes) {
        taken++;
        waiting.remove().run();
      }
    } finally {
      runner = null;
      int stillDue = bytesInRound < shareBytes ? due - taken : 0;
      int stillOpen = open.addAndGet(-taken);
      if (stillDue > 0) {
        workers.execute(() -> runStep(stillDue));
      } else if (stillOpen > 0) {
        awaitNext();
      }
    }
  }
}
