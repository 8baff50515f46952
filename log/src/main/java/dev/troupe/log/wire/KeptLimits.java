package dev.troupe.log.wire;

/**
 * How much of a log is kept.
 *
 * @param millis a block that is older may go
 * @param bytes and one that is followed by so many bytes
 * @param keyMillis but one that has a key stays for so long in any case
 * @param inheritsMillis whether nobody has stated the age, so that a longer one from before holds
 * @param inheritsBytes the same for the size
 * @param keepsUnmarked whether a block above its log's {@link Chain#bookmark} stays in any case
 * @param keepsMarked whether the others stay on the disks too, though no ordinary reader gets them
 */
public record KeptLimits(
    long millis,
    long bytes,
    long keyMillis,
    boolean inheritsMillis,
    boolean inheritsBytes,
    boolean keepsUnmarked,
    boolean keepsMarked) {
  /** More than that is for ever, and sums of it do not overflow. */
  public static final long UNLIMITED = 1L << 56;

  public static final KeptLimits ALL = new KeptLimits(UNLIMITED, UNLIMITED);
  public static final KeptLimits NONE = new KeptLimits(0, 0);

  /** For a log whose keys nobody needs. */
  public KeptLimits(long millis, long bytes) {
    this(millis, bytes, 0, false, false, false);
  }

  /** For logs whose reader needs nothing again. */
  public KeptLimits(
      long millis,
      long bytes,
      long keyMillis,
      boolean inheritsMillis,
      boolean inheritsBytes,
      boolean keepsUnmarked) {
    this(millis, bytes, keyMillis, inheritsMillis, inheritsBytes, keepsUnmarked, false);
  }

  /** At least what either keeps. */
  public KeptLimits max(KeptLimits other) {
    return new KeptLimits(
        Math.max(millis, other.millis),
        Math.max(bytes, other.bytes),
        Math.max(keyMillis, other.keyMillis),
        inheritsMillis || other.inheritsMillis,
        inheritsBytes || other.inheritsBytes,
        keepsUnmarked || other.keepsUnmarked,
        keepsMarked || other.keepsMarked);
  }

  /** With those limits from before that it inherits, if they are larger. */
  public KeptLimits inheriting(long earlierMillis, long earlierBytes) {
    return max(
        new KeptLimits(inheritsMillis ? earlierMillis : 0, inheritsBytes ? earlierBytes : 0));
  }

  public KeptLimits keepingUnmarked() {
    return new KeptLimits(
        millis, bytes, keyMillis, inheritsMillis, inheritsBytes, true, keepsMarked);
  }

  public KeptLimits keepingMarked(boolean keeps) {
    return new KeptLimits(
        millis, bytes, keyMillis, inheritsMillis, inheritsBytes, keepsUnmarked, keeps);
  }

  /** Whether it keeps a log's records through this offset, because a reader has yet to get them. */
  public boolean keepsUnmarked(Chain chain, long through) {
    return keepsMarked || (keepsUnmarked && through > chain.bookmark());
  }
}
