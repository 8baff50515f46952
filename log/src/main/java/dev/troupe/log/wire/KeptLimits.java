package dev.troupe.log.wire;

/**
 * How much of a log is kept.
 *
 * @param millis a block that is older may go
 * @param bytes and one that is followed by so many bytes
 * @param keyMillis but one that has a key stays for so long in any case
 */
public record KeptLimits(long millis, long bytes, long keyMillis) {
  /** More than that is for ever, and sums of it do not overflow. */
  public static final long UNLIMITED = 1L << 56;

  public static final KeptLimits ALL = new KeptLimits(UNLIMITED, UNLIMITED);
  public static final KeptLimits NONE = new KeptLimits(0, 0);

  /** For a log whose keys nobody needs. */
  public KeptLimits(long millis, long bytes) {
    this(millis, bytes, 0);
  }

  /** At least what either keeps. */
  public KeptLimits max(KeptLimits other) {
    return new KeptLimits(
        Math.max(millis, other.millis),
        Math.max(bytes, other.bytes),
        Math.max(keyMillis, other.keyMillis));
  }
}
