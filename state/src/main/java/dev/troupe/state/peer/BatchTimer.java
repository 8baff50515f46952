package dev.troupe.state.peer;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.state.message.WriteUrgency;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Says when a batch is due, which is as soon as the {@link WriteUrgency} of any of its items
 * demands.
 */
public final class BatchTimer {
  private static final long PACE = Duration.ofMillis(4).toNanos();
  private static final long LINGER = Duration.ofMillis(20).toNanos();

  private final Host<?> host;
  private final Runnable onDue;
  private Host.@Nullable Scheduled timer;
  private long dueAt;
  private long lastBatchAt;

  /** {@code onDue} runs as a step of its own. */
  public BatchTimer(Host<?> host, Runnable onDue) {
    this.host = host;
    this.onDue = onDue;
    lastBatchAt = host.nanoTime() - PACE;
  }

  /**
   * Notes an item. Returns true if the batch is due already; then {@code onDue} is left to the
   * caller.
   */
  public boolean add(WriteUrgency urgency) {
    if (urgency == WriteUrgency.NOW) {
      return true;
    }
    long now = host.nanoTime();
    long wait = urgency == WriteUrgency.PACED ? lastBatchAt + PACE - now : LINGER;
    if (wait > 0 && (timer == null || now + wait - dueAt < 0)) {
      cancel();
      dueAt = now + wait;
      timer =
          host.schedule(
              Duration.ofNanos(wait),
              () -> {
                timer = null;
                onDue.run();
              });
    }
    return wait <= 0;
  }

  /** A batch has taken all the items so far. */
  public void onBatch() {
    lastBatchAt = host.nanoTime();
    cancel();
  }

  private void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
