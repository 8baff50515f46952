package dev.troupe.log.wire;

import java.nio.ByteBuffer;

/**
 * What a head says of its log's own limits, and of the records that {@linkplain Amendment amend}
 * earlier ones. Most logs have neither, and their heads leave this out.
 *
 * <p><b>Invariant:</b> its offsets tell only of acknowledged records, so a seat may act on them
 * even if nothing comes of the head that has brought them.
 *
 * @param keptMillis the log's own age, or 0 for that of its kind
 * @param keptBytes the same for its size
 * @param amended the offset of its last amendment, or 0
 * @param quietAfter no amendment lies above this offset and up to {@code quietThrough}
 * @param cut the records up to this offset are erased, or have expired for good
 * @param cutBytes the {@link Block#bytesBefore} of the block with the last amendment that cuts
 * @param isPending whether the head's own block has amendments, of which this does not tell yet
 */
public record Upkeep(
    long keptMillis,
    long keptBytes,
    long amended,
    long quietAfter,
    long quietThrough,
    long cut,
    long cutBytes,
    boolean isPending) {
  public static final Upkeep NONE = new Upkeep(0, 0, 0, 0, 0, 0, 0, false);

  public static final int BYTES = 7 * Long.BYTES + 1;

  /** A seat reads through a shorter stretch without amendments. */
  private static final int WORTH_SKIPPING = 256;

  public static Upkeep read(ByteBuffer in) {
    return new Upkeep(
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.get() != 0);
  }

  public void put(ByteBuffer out) {
    out.putLong(keptMillis).putLong(keptBytes).putLong(amended);
    out.putLong(quietAfter).putLong(quietThrough).putLong(cut).putLong(cutBytes);
    out.put((byte) (isPending ? 1 : 0));
  }

  public boolean isNone() {
    return equals(NONE);
  }

  public boolean hasLimits() {
    return keptMillis != 0 || keptBytes != 0;
  }

  public Upkeep keeping(long millis, long bytes) {
    return new Upkeep(millis, bytes, amended, quietAfter, quietThrough, cut, cutBytes, isPending);
  }

  /** For records that have expired. A seat that still has them empties them. */
  public Upkeep cutThrough(long offset) {
    long next = Math.max(cut, offset);
    return new Upkeep(
        keptMillis, keptBytes, amended, quietAfter, quietThrough, next, cutBytes, isPending);
  }

  public Upkeep pending(boolean is) {
    return new Upkeep(keptMillis, keptBytes, amended, quietAfter, quietThrough, cut, cutBytes, is);
  }

  /** The limits of the log's kind, with its own in their place. */
  public KeptLimits over(KeptLimits ofKind) {
    return !hasLimits()
        ? ofKind
        : new KeptLimits(
            keptMillis != 0 ? keptMillis : ofKind.millis(),
            keptBytes != 0 ? keptBytes : ofKind.bytes(),
            ofKind.keyMillis(),
            ofKind.inheritsMillis(),
            ofKind.inheritsBytes(),
            ofKind.keepsUnmarked(),
            ofKind.keepsMarked());
  }

  /** What holds once the head's block is acknowledged. */
  Upkeep after(Block newest) {
    if (!isPending) {
      return this;
    }
    Upkeep next = pending(false);
    for (var found : Amendment.allIn(newest).entrySet()) {
      next = next.with(found.getKey(), found.getValue(), newest);
    }
    return next;
  }

  private Upkeep with(long offset, Amendment amendment, Block block) {
    boolean wasQuiet = offset - amended > WORTH_SKIPPING;
    return new Upkeep(
        keptMillis,
        keptBytes,
        offset,
        wasQuiet ? amended : quietAfter,
        wasQuiet ? offset - 1 : quietThrough,
        amendment.cuts() ? offset - 1 : cut,
        amendment.cuts() ? block.bytesBefore() : cutBytes,
        false);
  }
}
