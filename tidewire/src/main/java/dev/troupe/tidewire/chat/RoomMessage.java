package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Notice.Answer;
import java.util.Optional;

/** All that a room accepts. */
sealed interface RoomMessage {
  /** Asks for every post from the reply on. */
  record Attach(Pid<UserMessage> user, String name, Pid<Attached> reply) implements RoomMessage {}

  /** The reply to {@link Attach}, with an absence if the user's predecessor has just moved. */
  record Attached(Optional<Absence> absence) {}

  /** A member is about to move. The reply, false for a stranger, follows its last post. */
  record Hold(Estate estate, Pid<Boolean> reply) implements RoomMessage {}

  /** The room's own timer: a {@link Hold} is over. */
  record Forget(Pid<UserMessage> user) implements RoomMessage {}

  record Detach(Pid<UserMessage> user) implements RoomMessage {}

  record Say(Pid<UserMessage> user, String text, long tag, Pid<Answer> reply)
      implements RoomMessage {}

  record Who(long tag, Pid<Answer> reply) implements RoomMessage {}
}
