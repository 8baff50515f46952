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
    return areMetBy(began, chat.mayMissWritesSince(0));
  }

  /** The same, by the caller's word on whether all disks of a write may be absent now. */
  boolean areMetBy(long began, boolean mayMissOne) {
    since = mayMissOne ? null : Objects.requireNonNullElse(since, began);
    return since != null && began - since > Memberships.OUTLASTS_A_CUT;
  }

  void beginAnew() {
    since = null;
  }
}
