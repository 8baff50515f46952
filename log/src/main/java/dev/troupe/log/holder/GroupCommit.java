package dev.troupe.log.holder;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.log.time.BeatBatches;
import dev.troupe.log.time.LogTiming;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Begins the commits of a busy node in batches, so that they share a wake-up, a message to each
 * seat and a sync there. It is a token bucket: what was sent earns a pause. A quiet node never
 * waits, and one with many peers waits longer, which bounds its packets.
 *
 * <p>While the streams keep to a long beat, it begins one batch {@linkplain BeatBatches for each}.
 */
final class GroupCommit {
  private static final long NANOS_A_MESSAGE = 200_000;
  private static final long NANOS_A_REQUEST = 5_000;
  private static final long MOST_CREDIT_NANOS = Duration.ofMillis(2).toNanos();
  private static final int STEPS_AT_ONCE = 512;

  private final Host<?> host;

  /** Each log has one step here at most. */
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean isDue = new AtomicBoolean();
  private long pausedUntil;

  private final BeatBatches beats;

  GroupCommit(Host<?> host) {
    this.host = host;
    pausedUntil = host.nanoTime();
    beats = new BeatBatches(host::beatNanos, host::holdBeat);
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

  private void awaitPause() {
    long now = host.nanoTime();
    if (beats.applies()) {
      host.schedule(Duration.ofNanos(beats.planNext(now) - now), this::beginOnTheBeat);
    } else if (pausedUntil - now > 0) {
      host.schedule(Duration.ofNanos(pausedUntil - now), this::begin);
    } else {
      begin();
    }
  }

  /** It stays due while steps come, so nobody has to wake its thread. */
  private void beginOnTheBeat() {
    if (waiting.isEmpty()) {
      beats.skip();
      begin();
    } else {
      beats.onBegun();
      runSome();
      host.execute(() -> beats.onEnded(host.nanoTime())); // After the step that sends.
      awaitPause();
    }
  }

  private void begin() {
    isDue.set(false);
    runSome();
  }

  private void runSome() {
    for (int i = 0; i < STEPS_AT_ONCE; i++) {
      if (!(waiting.poll() instanceof Runnable step)) {
        return;
      }
      step.run();
    }
    host.execute(this::runSome);
  }
}
