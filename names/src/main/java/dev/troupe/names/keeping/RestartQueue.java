package dev.troupe.names.keeping;

import java.util.ArrayDeque;

/**
 * Paces the restarts of one kind. A lost node can end all of them at once through their links, and
 * if they came back at once too, every live message would wait behind them. So they come back a
 * batch at a time, each as soon as the workers have come to the one before.
 */
final class RestartQueue {
  private static final int BATCH = 256;

  private final Worker.Factory factory;

  /** Holds at most one entry for each failure of a process. */
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

  private boolean batchIsOut;

  RestartQueue(Worker.Factory factory) {
    this.factory = factory;
  }

  /**
   * One that has failed {@code again} goes first. In a long queue it would otherwise fail too
   * seldom to pass its limit, and loop for ever.
   */
  void add(Runnable restart, boolean again) {
    if (again) {
      waiting.addFirst(restart);
    } else {
      waiting.addLast(restart);
    }
    if (!batchIsOut) {
      runBatch();
    }
  }

  private void runBatch() {
    batchIsOut = !waiting.isEmpty();
    if (batchIsOut) {
      for (int i = 0; i < BATCH && !waiting.isEmpty(); i++) {
        waiting.remove().run();
      }
      factory.afterSpawned(this::runBatch);
    }
  }
}
