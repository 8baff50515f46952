package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.topics.Position;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that a user accepts. */
sealed interface UserMessage
    permits FromUser.Forwarded,
        UserMessage.Open,
        UserMessage.Propose,
        UserMessage.Save,
        UserMessage.BelongsHere,
        UserMessage.Follows,
        UserMessage.Blocked,
        UserMessage.Stored,
        User.Local {
  /**
   * Asks for {@link FromUser.Rooms} now, and for all its changes and all updates.
   *
   * @param reading the rooms that the session reads
   * @param returns whether the session has been signed in before
   */
  record Open(Pid<SessionMessage> session, Set<String> reading, boolean returns)
      implements UserMessage {}

  /** Asks for a save, which is made if the session's change proves to be still open. */
  record Propose(Save save) implements UserMessage {}

  /** Stores a join at the room's position {@code head}, or a leave if that is null. */
  record Save(
      Pid<SessionMessage> session,
      long tag,
      String room,
      @Nullable Position head,
      Pid<Answer> reply)
      implements UserMessage {
    boolean undoes(Save other) {
      return room.equals(other.room) && (head == null) != (other.head == null);
    }
  }

  /** Asks whether the user has sessions, and all of them on the asker's node. */
  record BelongsHere(Pid<Boolean> reply) implements UserMessage {}

  /** Asks whether the user has a feed of the room, and the room knows of its node. */
  record Follows(String room, Pid<Boolean> reply) implements UserMessage {}

  /** The session is behind because of its client; see {@link Blockages}. */
  record Blocked(Pid<SessionMessage> session) implements UserMessage {}

  /** News from shared state. */
  record Stored(Map<String, Position> joinedAt, Set<String> left) implements UserMessage {}
}
