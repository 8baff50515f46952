package dev.troupe.log.time;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Begins one batch of work on each {@linkplain Host#beatNanos beat} of the streams, which wait for
 * its end. Its messages would not leave sooner, so one batch a beat is as quick as many.
 */
public final class BeatBatches {
  /** Waiting for a shorter beat takes hardly longer than a batch. */
  private static final long SHORTEST_BEAT_NANOS = Duration.ofMillis(3).toNanos();

  /** The streams would wait in vain for a slow disk, and with them the other batches. */
  private static final int LATE_BEFORE_LETTING_GO = 3;

  /** As {@link Host#holdBeat}. */
  public interface Holds {
    Runnable hold(long beatAt, long until);
  }

  private record Batch(long until, Runnable release) {}

  private final LongSupplier beatNanos;
  private final Holds holds;

  /** The one that is to begin next. */
  private @Nullable Batch planned;

  private @Nullable Batch running;

  private long lateInARow;

  public BeatBatches(LongSupplier beatNanos, Holds holds) {
    this.beatNanos = beatNanos;
    this.holds = holds;
  }

  /** Whether the streams keep to a beat that is worth waiting for. */
  public boolean applies() {
    return beatNanos.getAsLong() >= SHORTEST_BEAT_NANOS;
  }

  /** Returns when the next batch should begin. */
  public long planNext(long now) {
    skip();
    long beat = Math.max(beatNanos.getAsLong(), SHORTEST_BEAT_NANOS);
    long at = now + beat - Math.floorMod(now, beat);
    long until = at + beat * 4 / 5;
    planned =
        new Batch(until, lateInARow < LATE_BEFORE_LETTING_GO ? holds.hold(at, until) : () -> {});
    return at;
  }

  /** The batch that was planned has nothing to do. */
  public void skip() {
    if (planned != null) {
      planned.release.run();
      planned = null;
    }
  }

  /** The batch that was planned begins. */
  public void onBegun() {
    running = planned;
    planned = null;
  }

  /** Its messages have been handed to the streams. */
  public void onEnded(long now) {
    if (running != null) {
      running.release.run();
      lateInARow = now - running.until < 0 ? 0 : lateInARow + 1;
      running = null;
    }
  }
}
