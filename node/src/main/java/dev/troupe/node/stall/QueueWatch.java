package dev.troupe.node.stall;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** How far behind one of a node's queues is. One task at a time goes through it, and is timed. */
public final class QueueWatch {
  private static final long UNTIL_FROZEN = Duration.ofSeconds(5).toNanos();

  private final String name;
  private final Executor tasks;
  private final @Nullable LongSupplier bytes;
  private volatile @Nullable Long handedAt;
  private volatile long lastWait;

  /** {@code bytes} tells how much waits, if that is known. */
  public QueueWatch(String name, Executor tasks, @Nullable LongSupplier bytes) {
    this.name = name;
    this.tasks = tasks;
    this.bytes = bytes;
  }

  public String name() {
    return name;
  }

  public @Nullable LongSupplier bytes() {
    return bytes;
  }

  /** How long the last task waited, or the present one has if that is longer. Any thread. */
  public Duration lastWait() {
    long present = handedAt instanceof Long since ? System.nanoTime() - since : 0;
    return Duration.ofNanos(Math.max(lastWait, present));
  }

  /** Whether the present task has waited so long that the queue has probably stopped. */
  public boolean isFrozen() {
    return handedAt instanceof Long since && System.nanoTime() - since >= UNTIL_FROZEN;
  }

  void look() {
    if (handedAt == null) {
      long now = System.nanoTime();
      handedAt = now;
      tasks.execute(
          () -> {
            lastWait = System.nanoTime() - now;
            handedAt = null;
          });
    }
  }
}
