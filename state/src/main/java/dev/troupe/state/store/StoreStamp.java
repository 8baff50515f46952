package dev.troupe.state.store;

import dev.troupe.cluster.view.Horizon;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a store says of itself.
 *
 * @param view one in which a member has used it. If that is before the {@link Horizon}, the store
 *     is stale
 */
public record StoreStamp(long view, Content content) {
  /** That of a store which has never been stamped. */
  public static final StoreStamp NONE = new StoreStamp(0, Content.WHOLE);

  /** Whether it has what its node has confirmed. The order is part of the format on disk. */
  public enum Content {
    /** As far as is known, it does. */
    WHOLE,
    /** It was old, empty or damaged, and has yet to catch up. */
    OLD,
    /** It has replaced a stale store, and has yet to catch up. */
    AFTER_STALE
  }

  static StoreStamp decode(byte @Nullable [] bytes) {
    return bytes == null
        ? NONE
        : new StoreStamp(ByteBuffer.wrap(bytes).getLong(), Content.values()[bytes[Long.BYTES]]);
  }

  byte[] encode() {
    return ByteBuffer.allocate(Long.BYTES + 1).putLong(view).put((byte) content.ordinal()).array();
  }
}
