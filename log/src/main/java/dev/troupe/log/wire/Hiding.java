package dev.troupe.log.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of a log's blocks one reader takes for expired, though a seat may still have them. It comes
 * from the head that this reader has confirmed, and changes nothing on any seat.
 *
 * @param millis a block of this time or earlier is too old
 * @param bytesBefore with {@code keptBytes}: one that ends so far below this is beyond the size
 * @param keysMillis but a later one than this is shown if it has a key
 * @param through and so is any that ends above this offset
 */
public record Hiding(long millis, long bytesBefore, long keptBytes, long keysMillis, long through) {
  /** As it is sent, since release 0.1.0 could not pass over a field of a type that it lacks. */
  public List<Long> packed() {
    return List.of(millis, bytesBefore, keptBytes, keysMillis, through);
  }

  /** Null for an empty list, which hides nothing. */
  public static @Nullable Hiding of(List<Long> packed) {
    return packed.isEmpty()
        ? null
        : new Hiding(packed.get(0), packed.get(1), packed.get(2), packed.get(3), packed.get(4));
  }

  /** Only if it also hides all earlier blocks, or a reader would find a hole. */
  public boolean hides(Block block) {
    return isBeyondTheLimits(block) && (block.timeMillis() <= keysMillis || !block.hasKeys());
  }

  /** If so, all earlier blocks are hidden too, whatever keys they have. */
  public boolean hidesAllThrough(Block block) {
    return isBeyondTheLimits(block) && block.timeMillis() <= keysMillis;
  }

  /** For records that end at an offset, and were written by a time. */
  public boolean isTooOld(long last, long timeMillis) {
    return last <= through && timeMillis <= millis;
  }

  private boolean isBeyondTheLimits(Block block) {
    return block.last() <= through
        && (block.timeMillis() <= millis || block.bytesThrough() <= bytesBefore - keptBytes);
  }
}
