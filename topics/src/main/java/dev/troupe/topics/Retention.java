package dev.troupe.topics;

import java.time.Duration;

/**
 * How much a node retains of the topics that it owns. The messages lie outside the heap.
 *
 * @param bytes for all topics together. The heaviest topics lose their messages first.
 * @param age after which a message is dropped
 */
public record Retention(long bytes, Duration age) {
  /** A minute, within 128 MiB or an eighth of the heap's size, whichever is less. */
  public static final Retention DEFAULT =
      new Retention(
          Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8), Duration.ofMinutes(1));

  /** Checks the limits. */
  public Retention {
    if (bytes < 1024 || bytes > 1L << 40) {
      throw new IllegalArgumentException("Retain from 1 KiB to 1 TiB, not " + bytes + " bytes");
    }
    if (!age.isPositive() || age.compareTo(Duration.ofDays(7)) > 0) {
      throw new IllegalArgumentException("Retain messages for up to 7 days, and not for " + age);
    }
  }
}
