package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.FromUser.Forwarded;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The posts that a user has left out in a short spell, because the way to their sessions' nodes was
 * congested. It runs inside the user.
 *
 * <p>A forwarded post crosses to a node once for each user, which a large room makes too much for
 * any stream. So such a session is only told each room's head, when the spell ends. Its reader
 * fetches the posts through its own node, where all readers share a page.
 *
 * <p>Invariant: a session is told the heads that it is owed before any message that followed them.
 * A head that came after a suspension would make the room look live.
 */
final class Abridgement {
  static final Duration SPELL = Duration.ofMillis(100);

  /** By session and room, the last post that was left out. */
  private final Map<Pid<SessionMessage>, Map<String, Position>> owed = new HashMap<>();

  void leaveOut(Pid<SessionMessage> session, Event.Published<Post> post) {
    owed.computeIfAbsent(session, _ -> new HashMap<>()).put(post.topic(), post.position());
  }

  boolean owes(Pid<SessionMessage> session) {
    return owed.containsKey(session);
  }

  void tellHeads(Pid<SessionMessage> session) {
    if (owed.remove(session) instanceof Map<String, Position> heads) {
      heads.forEach((room, head) -> session.send(new Forwarded(new Update.Head<>(room, head))));
    }
  }
}
