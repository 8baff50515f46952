package dev.troupe.tidewire.load;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs many asynchronous steps, a bounded number at a time. A step that fails is tried again. */
final class Window {
  private static final int WIDTH = 4096;
  private static final int ATTEMPTS = 150;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final String what;
  private final int width;
  private final Semaphore free;
  private volatile @Nullable Throwable failure;

  Window(String what) {
    this(what, WIDTH);
  }

  Window(String what, int width) {
    this.what = what;
    this.width = width;
    free = new Semaphore(width);
  }

  void run(Supplier<CompletableFuture<?>> step) throws InterruptedException {
    acquire(1);
    attempt(step, ATTEMPTS);
  }

  /** Returns once all steps have succeeded. */
  void finish() throws InterruptedException {
    acquire(width);
  }

  private void attempt(Supplier<CompletableFuture<?>> step, int attempts) {
    step.get()
        .whenComplete(
            (_, thrown) -> {
              if (thrown != null && attempts > 1) {
                CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
                    .execute(() -> attempt(step, attempts - 1));
                return;
              }
              if (thrown != null) {
                failure = thrown;
              }
              free.release();
            });
  }

  private void acquire(int permits) throws InterruptedException {
    if (!free.tryAcquire(permits, PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
      throw new IllegalStateException(what + " made no progress for " + PATIENCE);
    }
    if (failure != null) {
      throw new IllegalStateException(what + " failed: " + failure, failure);
    }
  }
}
