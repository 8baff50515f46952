package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Notice.Answer;

/** All that a room accepts. */
sealed interface RoomMessage {
  /** Asks for every post from the reply on. */
  record Attach(Pid<UserMessage> user, String name, Pid<Boolean> reply) implements RoomMessage {}

  record Detach(Pid<UserMessage> user) implements RoomMessage {}

  record Say(Pid<UserMessage> user, String text, long tag, Pid<Answer> reply)
      implements RoomMessage {}

  record Who(long tag, Pid<Answer> reply) implements RoomMessage {}
}
