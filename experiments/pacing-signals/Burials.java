package dev.troupe.process.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Buries processes that die in a crowd, as when a partition takes half of a node's names. Each
 * slice queues behind the signals of the last, so live traffic never waits behind the whole crowd.
 * Slices double with time, so a busy node makes larger ones, and the signals are not late.
 */
final class Burials {
  private static final int FIRST_SLICE = 16;
  private static final long DOUBLES_EVERY_NANOS = 60_000_000;
  private static final int MOST_DOUBLINGS = 24;

  private final Engine engine;

  /** A process is here at most once. */
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  /** Whoever raises it from 0 begins the slices, which go on until it is 0 again. */
  private final AtomicInteger count = new AtomicInteger();

  Burials(Engine engine) {
    this.engine = engine;
  }

  void add(Runnable burial) {
    waiting.add(burial);
    if (count.getAndIncrement() == 0) {
      long began = engine.nanoTime();
      engine.execute(() -> buryASlice(began));
    }
  }

  /** Each burial is still a task of its own, since it may have to wait for its process. */
  private void buryASlice(long began) {
    long doublings = Math.min(MOST_DOUBLINGS, (engine.nanoTime() - began) / DOUBLES_EVERY_NANOS);
    int slice = Math.min(count.get(), FIRST_SLICE << doublings);
    for (int i = 0; i < slice; i++) {
      engine.execute(waiting.remove());
    }
    if (count.addAndGet(-slice) > 0) {
      engine.execute(() -> buryASlice(began));
    }
  }
}
