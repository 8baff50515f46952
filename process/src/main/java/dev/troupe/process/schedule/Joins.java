package dev.troupe.process.schedule;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Tells whether a thread waits for a future with no timeout. No simulated process can do that. */
public final class Joins {
  private Joins() {}

  /** An object that stands for that one wait, or null if the thread is in none. */
  public static @Nullable Object of(Thread thread) {
    return LockSupport.getBlocker(thread) instanceof CompletableFuture.AsynchronousCompletionTask it
            && thread.getState() == Thread.State.WAITING
        ? it
        : null;
  }
}
