package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.topics.Update;

/** What a user's forwarder sends to a session. */
public sealed interface FromUser extends SessionMessage.Internal {
  /**
   * The session is to take up the {@linkplain Forwarders#copyOf latest copy} of the user's record.
   * It comes before any update of a room that is new in that. It does not carry the copy, so a
   * session that its client holds up keeps no old ones alive.
   */
  record Copied() implements FromUser {}

  /** An update of a room, which the forwarder passes on as it is. */
  record Forwarded(Update<Post> update) implements FromUser, ForwarderMessage {}

  /** The user's rooms may change unheard. Nothing is forwarded until the next {@link Copied}. */
  record Interrupted(Reason reason) implements FromUser {}

  /**
   * Asks for an answer once the session has taken up all that came before. That is false if its
   * client has lately been slow.
   */
  record Mark(Pid<Boolean> reply) implements FromUser {}
}
