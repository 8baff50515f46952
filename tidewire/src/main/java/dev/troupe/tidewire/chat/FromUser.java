package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a user or its forwarder sends to a session. */
sealed interface FromUser extends SessionMessage {
  /**
   * All the user's rooms, each with its position when the user joined. It comes before any update
   * of a room that is new in it.
   *
   * @param ended of the memberships that have ended since the last list, those that the user
   *     recalls
   */
  record Rooms(Map<String, Position> joinedAt, List<Span> ended) implements FromUser {
    Rooms(Map<String, Position> joinedAt) {
      this(joinedAt, List.of());
    }
  }

  /** It stands for the next list; see {@link RoomList}. */
  record Changed(Map<String, Position> joinedAt, Set<String> left, List<Span> ended)
      implements FromUser {}

  /** The last list was found right by a check that began then; see {@link Trust}. */
  record Checked(long at) implements FromUser {}

  /** A membership may have begun and ended that no list has; see {@link ListedEnds}. */
  record Missed() implements FromUser {}

  /** An update of a room, which the forwarder passes on as it is. */
  record Forwarded(Update<Post> update) implements FromUser, ForwarderMessage {}

  /** The user's rooms may change unheard. Nothing is forwarded until the next {@link Rooms}. */
  record Interrupted(Reason reason) implements FromUser {}

  /**
   * Asks whether the session still waits for this {@link UserMessage.Save} to be made.
   *
   * @param hasRival whether the client must be challenged, whatever the answer is
   * @param unopposedFor see {@link RecentChanges#unopposedFor}
   */
  record IsOpen(
      String room, @Nullable Position head, boolean hasRival, long unopposedFor, Pid<Boolean> reply)
      implements FromUser {}

  /** The answer to a save, which has had to wait behind older news. The session passes it on. */
  record Saved(Notice.Answer answer, Pid<Notice.Answer> reply) implements FromUser {}

  /**
   * Asks for an answer once the session has taken up all that came before. That is false if its
   * client has lately been slow.
   */
  record Mark(Pid<Boolean> reply) implements FromUser {}
}
