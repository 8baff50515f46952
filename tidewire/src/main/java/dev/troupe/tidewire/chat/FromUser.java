package dev.troupe.tidewire.chat;

import dev.troupe.topics.Update;
import java.util.List;

/** What a user sends to its sessions. */
sealed interface FromUser extends SessionMessage {
  /**
   * All the user's rooms. It comes before any update of a room that is new in it.
   *
   * @param byOwnWrites whether it differs from the last list only by what the user has written.
   *     Otherwise it may be from a replica that is behind.
   */
  record Memberships(List<Membership> all, boolean byOwnWrites) implements FromUser {}

  /** An update of a room, which the user passes on as it is. */
  record Forwarded(Update<Post> update) implements FromUser, UserMessage {}
}
