package dev.troupe.tidewire.chat;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says when one of a series of agreed reads can be believed although a home has not answered: the
 * reads must for some time have been {@linkplain Chat#mayMissWritesSince unable to miss a write},
 * since a cut takes time to notice.
 */
final class WritesInReach {
  private @Nullable Long since;

  /** Whether the read that began then has met a disk of every write from before the series. */
  boolean areMetBy(Chat chat, long began) {
    return areMetBy(chat, began, 0);
  }

  /** The same for the writes that began in that view or later. */
  boolean areMetBy(Chat chat, long began, long view) {
    since = chat.mayMissWritesSince(view) ? null : Objects.requireNonNullElse(since, began);
    return since != null && !isTooSoon(began);
  }

  /** Whether the series has begun, and a read at that time would add nothing to it. */
  boolean isTooSoon(long time) {
    return since != null && time - since <= Memberships.OUTLASTS_A_CUT;
  }

  void beginAnew() {
    since = null;
  }
}
