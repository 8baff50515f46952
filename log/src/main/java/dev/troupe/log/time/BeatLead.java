package dev.troupe.log.time;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Times batches of work so that each ends just before a {@linkplain Host#beatNanos beat} of the
 * streams. Their messages would not leave sooner, so one batch a beat is as quick as many.
 */
public final class BeatLead {
  /** Waiting for a shorter beat takes hardly longer than the lead. */
  private static final long SHORTEST_BEAT_NANOS = Duration.ofMillis(3).toNanos();

  /** The lead grows by this after a batch that has missed its beat. */
  private static final long STEP_NANOS = 100_000;

  private final LongSupplier beatNanos;
  private final int batchesAMiss;
  private final double mostBeats;
  private long leadNanos = 3 * STEP_NANOS;

  /** The beat of the batch that is to begin next. */
  private @Nullable Long planned;

  /** That of the batch that is running. */
  private @Nullable Long meantFor;

  /**
   * About one in {@code batchesAMiss} ends too late, unless that takes a lead of over {@code
   * mostBeats}.
   */
  public BeatLead(LongSupplier beatNanos, int batchesAMiss, double mostBeats) {
    this.mostBeats = mostBeats;
    this.beatNanos = beatNanos;
    this.batchesAMiss = batchesAMiss;
  }

  /** Whether the streams keep to a beat that is worth waiting for. */
  public boolean applies() {
    return beatNanos.getAsLong() >= SHORTEST_BEAT_NANOS;
  }

  /** Returns when the next batch should begin. That is for a later beat than the last one's. */
  public long planNext(long now) {
    long beat = Math.max(beatNanos.getAsLong(), SHORTEST_BEAT_NANOS);
    leadNanos = Math.min(leadNanos, (long) (mostBeats * beat));
    long soonest = now + leadNanos;
    if (meantFor != null && soonest - meantFor < 0) {
      soonest = meantFor;
    }
    long next = soonest + beat - Math.floorMod(soonest, beat);
    planned = next;
    return next - leadNanos;
  }

  /** The batch that was planned begins. */
  public void onBegun() {
    meantFor = planned;
    planned = null;
  }

  /** Its messages have been handed to the streams. */
  public void onEnded(long now) {
    if (meantFor != null) {
      boolean isLate = now - meantFor > 0;
      leadNanos = Math.max(0, leadNanos + (isLate ? STEP_NANOS : -STEP_NANOS / batchesAMiss));
      meantFor = null;
    }
  }
}
