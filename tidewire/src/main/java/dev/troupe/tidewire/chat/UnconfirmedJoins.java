package dev.troupe.tidewire.chat;

import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.chat.UserMessage.Save;
import dev.troupe.topics.Position;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rooms that a user has begun to join, and whose last join or leave has not been acknowledged.
 * Such a join may take effect at any time, or be shown by one replica and then be lost with it.
 * These rooms count towards the user's limit, which bounds them.
 */
final class UnconfirmedJoins {
  /**
   * One room.
   *
   * @param start the position of the first join, or null if the user may have left since
   */
  private record Pending(Save first, Save last, @Nullable Position start) {}

  /** It is nearly always empty, and then takes no memory. */
  private Map<String, Pending> byRoom = Map.of();

  Set<String> rooms() {
    return byRoom.keySet();
  }

  /**
   * Returns the position to store. A join that follows an unconfirmed one begins where that did:
   * clients may have read from there, and must not be denied their positions if it is lost.
   */
  Position onJoin(Save join, Position head) {
    Pending before = byRoom.getOrDefault(join.room(), new Pending(join, join, head));
    Position start = Objects.requireNonNullElse(before.start(), head);
    byRoom = byRoom.isEmpty() ? new HashMap<>() : byRoom;
    byRoom.put(join.room(), new Pending(before.first(), join, start));
    return start;
  }

  void onLeave(Save leave) {
    if (byRoom.get(leave.room()) instanceof Pending before) {
      byRoom.put(leave.room(), new Pending(before.first(), leave, null));
    }
  }

  /** The user's clients are told that it has left, perhaps by somebody else's write. */
  void onLeft(String room) {
    if (byRoom.get(room) instanceof Pending before) {
      byRoom.put(room, new Pending(before.first(), before.last(), null));
    }
  }

  void onEnded(Save save, WriteOutcome outcome) {
    if (byRoom.get(save.room()) instanceof Pending pending
        && pending.last().equals(save)
        && (outcome instanceof WriteOutcome.Acknowledged
            || (outcome instanceof WriteOutcome.Refused && pending.first().equals(save)))) {
      byRoom.remove(save.room());
      byRoom = byRoom.isEmpty() ? Map.of() : byRoom;
    }
  }
}
