package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import java.util.Set;

/** What a session hears while its user moves. Its client hears none of it. */
sealed interface Cue extends SessionMessage {
  /** The user may be about to move. The reply follows every join and leave that it was sent. */
  record Pause(Pid<UserMessage> user, Pid<Boolean> reply) implements Cue {}

  /** It stays after all. */
  record Stay() implements Cue {}

  /** It has passed on its last post, and these rooms hold the later ones for its successor. */
  record Flushed(Set<String> rooms) implements Cue {}

  /**
   * In place of {@link Notice.Live}. The posts that were held are only for a session that has been
   * waiting for them; any other may have had them from a user in between.
   */
  record Resumed(Pid<UserMessage> successor, String room, Absence absence) implements Cue {}

  /** The session's own timers. */
  enum Due implements Cue {
    SIGN_IN,
    DEADLINE
  }
}
