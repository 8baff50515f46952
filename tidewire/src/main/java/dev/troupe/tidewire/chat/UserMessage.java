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
        UserMessage.Reattach,
        UserMessage.Invite {
  /** Asks for every notice from the reply on. */
  record Open(Pid<SessionMessage> session, Pid<Welcome> reply) implements UserMessage {}

  /** The reply to {@link Open}; {@code known} if the session was getting the notices already. */
  record Welcome(Pid<UserMessage> user, List<String> rooms, List<String> live, boolean known) {}

  /** A join, or a leave. */
  record Change(String room, boolean join, long tag, Pid<Answer> reply) implements UserMessage {}

  /** News from shared state. */
  record RoomsChanged(Set<String> joined, Set<String> left) implements UserMessage {}

  record Reattach(String room) implements UserMessage {}

  /** Asks the user to move to the asker's node. See {@link Parting}. */
  record Invite(Pid<Excuse> reply) implements UserMessage {}

  /** Why a user stays. */
  enum Excuse {
    /** Not all of its sessions are on that node. */
    NEEDED_ELSEWHERE,
    /** It is joining, leaving or attaching, or a session is slow. */
    BUSY
  }
}
