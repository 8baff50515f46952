package dev.troupe.log.store;

import java.time.Duration;

/**
 * How many bytes of commits one batch takes. Holders take a seat that answers nothing for stalled,
 * so a disk that writes slowly gets small batches. One that only syncs slowly keeps large ones.
 */
final class BatchLimit {
  private static final long MOST_BYTES = 4 << 20;
  private static final long LEAST_BYTES = 128 << 10;
  private static final long QUICK_NANOS = Duration.ofMillis(200).toNanos();

  private long bytes = LEAST_BYTES;

  /** What the last batch under the lowest limit took. */
  private long smallBatchNanos;

  long bytes() {
    return bytes;
  }

  /** A batch has taken so long, with its sync. */
  void onBatch(long nanos, boolean wasFull) {
    smallBatchNanos = bytes == LEAST_BYTES ? nanos : smallBatchNanos;
    if (nanos > Math.max(QUICK_NANOS, smallBatchNanos * 3 / 2)) {
      bytes = Math.max(bytes / 2, LEAST_BYTES);
    } else if (wasFull) {
      bytes = Math.min(bytes * 2, MOST_BYTES);
    }
  }
}
