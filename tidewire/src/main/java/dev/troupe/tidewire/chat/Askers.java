package dev.troupe.tidewire.chat;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Those who wait for one of the {@link Erasures}. Whoever has left may have had it done elsewhere,
 * and begun to post again. So it destroys something only while one of them waits. Thread-safe.
 */
public final class Askers {
  private static final Duration GIVEN_UP_AFTER = Duration.ofMinutes(10);

  /** By {@link System#nanoTime}, so that none still counts after a pause of this node. */
  private final Map<Object, Long> waitingUntil = new HashMap<>();

  private final Set<CompletableFuture<Void>> steps = new HashSet<>();

  /** Nobody waits at first. */
  public Askers() {}

  /** Lets the erasure go on for so long at most. */
  public synchronized void add(Object asker, Duration patience) {
    waitingUntil.put(asker, System.nanoTime() + patience.toNanos());
    notifyAll();
  }

  /** The result completes once the steps that are under way have ended. */
  public synchronized CompletableFuture<Void> remove(Object asker) {
    waitingUntil.remove(asker);
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
  }

  synchronized void awaitOne() throws InterruptedException, TimeoutException {
    long deadline = System.nanoTime() + GIVEN_UP_AFTER.toNanos();
    while (!isAnyWaiting()) {
      long left = deadline - System.nanoTime();
      if (left <= 0) {
        throw new TimeoutException("Nobody waits for this erasure");
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
  }

  /** Returns null, and does not begin the step, if nobody waits. */
  <T> @Nullable CompletableFuture<T> begin(Supplier<CompletableFuture<T>> step) {
    var ended = new CompletableFuture<Void>();
    synchronized (this) {
      if (!isAnyWaiting()) {
        return null;
      }
      steps.add(ended);
    }
    return CompletableFuture.completedFuture(step)
        .thenCompose(Supplier::get)
        .whenComplete(
            (_, _) -> {
              synchronized (this) {
                steps.remove(ended);
              }
              ended.complete(null);
            });
  }

  private boolean isAnyWaiting() {
    long now = System.nanoTime();
    return waitingUntil.values().stream().anyMatch(until -> until - now > 0);
  }
}
