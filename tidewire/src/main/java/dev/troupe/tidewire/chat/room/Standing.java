package dev.troupe.tidewire.chat.room;

import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Version;

/**
 * A session's word that its user is a member, which travels with a request to the room.
 *
 * @param version that of the session's copy of the user's record
 * @param foundAt no removal had been answered by then, on the clock of the request's ticket
 */
public record Standing(String user, Version version, long foundAt) {
  /** Whether this record is recent enough to judge it by. */
  boolean isCoveredBy(Stays stays) {
    return stays.era() != version.era() || stays.version() >= version.number();
  }

  /**
   * Whether the request may still be carried out, since no removal has followed it. The user's own
   * leave overtakes no post.
   */
  boolean holdsIn(Stays stays, String room) {
    if (stays.era() != version.era() || stays.forgotten() > version.number()) {
      return false;
    }
    return stays.ended().stream()
            .noneMatch(
                it -> it.isRemoval() && it.ended() > version.number() && it.room().equals(room))
        && (stays.open().containsKey(room)
            || stays.leaves().stream().anyMatch(it -> it.room().equals(room)));
  }
}
