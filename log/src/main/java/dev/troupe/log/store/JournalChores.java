package dev.troupe.log.store;

import dev.troupe.cluster.protocol.Host;

/** Runs the {@linkplain Journal#chore chores} of the journal, one after the other. */
final class JournalChores {
  private final Host<?> host;
  private final StoreThreads threads;
  private boolean isRunning;

  JournalChores(Host<?> host, StoreThreads threads) {
    this.host = host;
    this.threads = threads;
  }

  /** After each batch of the writing thread, which has one at least every second. */
  void runNext() {
    if (!isRunning
        && threads.store() instanceof OpenStore store
        && store.journal().chore(host.nanoTime()) instanceof Runnable chore) {
      isRunning = true;
      threads.run(
          _ -> {
            chore.run();
            return true;
          },
          _ -> {
            isRunning = false;
            runNext();
          });
    }
  }

  /** The store has failed, and no work is under way. */
  void onStopped() {
    isRunning = false;
  }
}
