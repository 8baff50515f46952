package dev.troupe.topics;

import dev.troupe.process.TypeName;
import java.util.List;

/**
 * What a {@link Reviser} has made of a message, or what a <em>notice</em> says of earlier ones. A
 * notice takes a place in its topic's order. Earlier messages are named by their offsets, which no
 * later epoch gives again.
 */
public sealed interface Revision {
  /** Whether its event is a notice or an empty place, and so no message of its own. */
  default boolean isNotice() {
    return !(this instanceof Replaced);
  }

  /**
   * The event is a message in its latest form. It has its first position, time and key.
   *
   * @param by the offset of that {@link Replacement}
   * @param timeMillis and its time
   */
  @TypeName("dev.troupe.topics.Replaced")
  record Replaced(long by, long timeMillis) implements Revision {}

  /**
   * The event's message is the new form of the one at this offset. Once that has expired, history
   * and subscribers get an empty place instead. An export and a scan still get it, and it can be
   * withdrawn by its own offset.
   */
  @TypeName("dev.troupe.topics.Replacement")
  record Replacement(long offset) implements Revision {}

  /**
   * The messages at these offsets are gone. With none, the event holds the place of such a message,
   * or of a {@link Replacement} that holds no longer. Its own message is the reviser's placeholder.
   * Only a replacement's place has a key, whose id is the offset of the message that it replaced.
   */
  @TypeName("dev.troupe.topics.Withdrawal")
  record Withdrawal(List<Long> offsets) implements Revision {
    /** That of an empty place. */
    public static final Withdrawal NONE = new Withdrawal(List.of());

    /** Makes the list immutable. */
    public Withdrawal {
      offsets = List.copyOf(offsets);
    }
  }

  /** All earlier messages are gone. The event's own is the reviser's placeholder. */
  @TypeName("dev.troupe.topics.Clearing")
  record Clearing() implements Revision {}
}
