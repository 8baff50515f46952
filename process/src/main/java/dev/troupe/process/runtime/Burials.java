package dev.troupe.process.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Buries processes that die in a crowd, as when a partition takes half of a node's names. Burials
 * and their signals give way to live traffic, but only for so long, since signals must not be late.
 */
final class Burials {
  private static final long GIVE_WAY_NANOS = 500_000_000;

  private final Engine engine;

  /** A process is here at most once. */
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean alarmSet = new AtomicBoolean();

  Burials(Engine engine) {
    this.engine = engine;
  }

  void add(Runnable burial) {
    waiting.add(burial);
    engine.scheduler.submitBehind(_ -> buryOne());
    if (alarmSet.compareAndSet(false, true)) {
      engine.clock.after(GIVE_WAY_NANOS, this::hurry);
    }
  }

  private void buryOne() {
    Runnable burial = waiting.poll();
    if (burial != null) {
      burial.run();
    }
  }

  private void hurry() {
    alarmSet.set(false);
    for (Runnable burial; (burial = waiting.poll()) != null; ) {
      engine.execute(burial);
    }
  }
}
