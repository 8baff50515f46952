package dev.troupe.tidewire.membership;

import dev.troupe.process.TypeName;
import java.util.Map;

/**
 * A clerk's saved state, which its successor finishes.
 *
 * @param unfinished for each user, the version above which changes may be committed, and yet not
 *     spread or listed
 */
@TypeName("tidewire.ClerksNote")
record Note(Map<String, Long> unfinished) {
  static final Note NONE = new Note(Map.of());

  /** So many fit into a save, whatever their names. */
  static final int MAX_USERS = 3600;
}
