package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.topics.Position;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that a user accepts. */
sealed interface UserMessage
    permits UserMessage.ListRooms,
        UserMessage.Relist,
        UserMessage.Propose,
        UserMessage.Save,
        Stored,
        User.Local {
  /**
   * Asks which rooms the user is in.
   *
   * @param reading the rooms that the asker's sessions read
   */
  record ListRooms(Set<String> reading, Pid<FromUser.Rooms> reply) implements UserMessage {}

  /** Asks to bring the lists of these rooms' members into line. */
  record Relist(Set<String> rooms, Pid<Boolean> reply) implements UserMessage {}

  /** Asks for a save, which is made if the session's change proves to be still open. */
  record Propose(Save save) implements UserMessage {}

  /**
   * Stores a join at the room's position {@code head}, or a leave if that is null.
   *
   * @param end the room's position at a leave, if that is known
   * @param isByOthers whether it comes from the deployment, and not from a client of the user
   */
  record Save(
      Pid<SessionMessage> session,
      long tag,
      String room,
      @Nullable Position head,
      @Nullable Position end,
      boolean isByOthers,
      Pid<Answer> reply)
      implements UserMessage {
    Save endingAt(Position found) {
      return new Save(session, tag, room, head, found, isByOthers, reply);
    }

    boolean undoes(Save other) {
      return room.equals(other.room) && (head == null) != (other.head == null);
    }
  }
}
