package dev.troupe.log.store;

import java.time.Duration;

/** Why records leave a store, which says how long their {@link Remains} may stay in its files. */
enum Discarding {
  /** Somebody waits for them to be gone. */
  ERASED(Duration.ZERO),

  /** They are kept elsewhere, and this copy would stay if they were erased. */
  DROPPED(Duration.ofMinutes(5)),

  /** Most volumes are empty by then, and need no work. */
  EXPIRED(Duration.ofHours(23));

  private final long stayMillis;

  Discarding(Duration stay) {
    stayMillis = stay.toMillis();
  }

  long dueMillis(long nowMillis) {
    return stayMillis == 0 ? 0 : nowMillis + stayMillis;
  }
}
