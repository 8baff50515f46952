package dev.troupe.log.holder;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.log.time.LogTiming;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Begins the commits of a busy node in batches, so that they share a wake-up, a message to each
 * seat and a sync there. It is a token bucket: what was sent earns a pause. A quiet node never
 * waits, and one with many peers waits longer, which bounds its packets.
 *
 * <p>A long pause ends just before a {@linkplain Host#beatNanos beat} of the streams, so that a
 * commit does not wait first here and then there.
 */
final class GroupCommit {
  private static final long NANOS_A_MESSAGE = 200_000;
  private static final long NANOS_A_REQUEST = 5_000;
  private static final long MOST_CREDIT_NANOS = Duration.ofMillis(2).toNanos();
  private static final int STEPS_AT_ONCE = 512;

  /** Waiting for a shorter beat takes hardly longer than the lead. */
  private static final long SHORTEST_BEAT_NANOS = Duration.ofMillis(2).toNanos();

  /** The lead grows by this after a batch that took longer, and shrinks by a hundredth of it. */
  private static final long LEAD_STEP_NANOS = 100_000;

  private final Host<?> host;

  /** Each log has one step here at most. */
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean isDue = new AtomicBoolean();
  private long pausedUntil;

  /** So long before the beat a batch begins. All but about one in a hundred are sent by then. */
  private long leadNanos = 3 * LEAD_STEP_NANOS;

  /** The beat that the last batch is meant for, until that is sent. */
  private @Nullable Long meantFor;

  GroupCommit(Host<?> host) {
    this.host = host;
    pausedUntil = host.nanoTime();
  }

  /** Thread-safe. */
  void add(Runnable step) {
    waiting.add(step);
    if (!isDue.get() && isDue.compareAndSet(false, true)) {
      host.execute(this::awaitPause);
    }
  }

  /** A message with so many requests has left. */
  void onSent(int requests) {
    long now = host.nanoTime();
    long left = Math.max(pausedUntil - now, -MOST_CREDIT_NANOS);
    pausedUntil =
        now
            + Math.min(
                left + NANOS_A_MESSAGE + requests * NANOS_A_REQUEST,
                LogTiming.GROUP_COMMIT.toNanos());
  }

  /** All messages that were due have left. */
  void onFlushed() {
    if (meantFor != null) {
      boolean isLate = host.nanoTime() - meantFor > 0;
      long step = isLate ? LEAD_STEP_NANOS : -LEAD_STEP_NANOS / 100;
      leadNanos = Math.clamp(leadNanos + step, 0, host.beatNanos() / 2);
      meantFor = null;
    }
  }

  private void awaitPause() {
    long now = host.nanoTime();
    long left = pausedUntil - now;
    long beat = host.beatNanos();
    if (left <= 0) {
      begin();
    } else if (beat < SHORTEST_BEAT_NANOS || left < beat / 2) {
      host.schedule(Duration.ofNanos(left), this::begin);
    } else {
      long latest = pausedUntil + beat / 2 + leadNanos;
      long nearest = latest - Math.floorMod(latest, beat);
      host.schedule(Duration.ofNanos(nearest - leadNanos - now), () -> beginFor(nearest));
    }
  }

  private void beginFor(long beat) {
    meantFor = beat;
    pausedUntil = host.nanoTime();
    begin();
  }

  private void begin() {
    isDue.set(false);
    for (int i = 0; i < STEPS_AT_ONCE; i++) {
      if (!(waiting.poll() instanceof Runnable step)) {
        return;
      }
      step.run();
    }
    host.execute(this::begin);
  }
}
