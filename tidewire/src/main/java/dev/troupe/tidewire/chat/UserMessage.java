package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Notice.Answer;
import java.util.List;
import java.util.Set;

/** All that a user accepts: these, and {@link Notice.Said}. */
sealed interface UserMessage
    permits Notice.Said,
        UserMessage.Open,
        UserMessage.Change,
        UserMessage.RoomsChanged,
        UserMessage.Reattach {
  /** Asks for every notice from the reply on. */
  record Open(Pid<SessionMessage> session, Pid<Welcome> reply) implements UserMessage {}

  /** The reply to {@link Open}. */
  record Welcome(Pid<UserMessage> user, List<String> rooms, List<String> live) {}

  /** A join, or a leave. */
  record Change(String room, boolean join, long tag, Pid<Answer> reply) implements UserMessage {}

  /** News from shared state. */
  record RoomsChanged(Set<String> joined, Set<String> left) implements UserMessage {}

  record Reattach(String room) implements UserMessage {}
}
