package dev.troupe.tidewire.chat;

import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.chat.UserMessage.Save;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rooms that a user has begun to join, and whose last join or leave has not been acknowledged.
 * Such a join may take effect at any time, or be shown by one replica and then be lost with it.
 * These rooms count towards the user's limit, which bounds them.
 */
final class UnconfirmedJoins {
  /** One room. */
  private static final class Pending {
    /** The joins and leaves that have no outcome yet. */
    final List<Save> open = new ArrayList<>(1);

    @Nullable Save last;

    /** Whether a join has ended, and was not refused. */
    boolean mayHaveJoined;

    /** The join that has set {@link #start}. */
    @Nullable Save first;

    /** Where the first join began. Null if that was refused, or the user may have left since. */
    @Nullable Position start;
  }

  /** It is nearly always empty, and then takes no memory. */
  private Map<String, Pending> byRoom = Map.of();

  Set<String> rooms() {
    return byRoom.keySet();
  }

  /** Whether a join of this room would begin where one did that may yet be refused. */
  boolean awaitsFirstJoin(String room) {
    return byRoom.get(room) instanceof Pending pending
        && pending.start != null
        && pending.open.contains(pending.first);
  }

  /**
   * Returns the position to store. A join that follows an unconfirmed one begins where that did:
   * clients may have read from there, and must not be denied their positions if it is lost.
   */
  Position onJoin(Save join, Position head) {
    byRoom = byRoom.isEmpty() ? new HashMap<>() : byRoom;
    Pending pending = byRoom.computeIfAbsent(join.room(), _ -> new Pending());
    pending.open.add(join);
    pending.last = join;
    if (pending.start == null) {
      pending.first = join;
      pending.start = head;
    }
    return pending.start;
  }

  void onLeave(Save leave) {
    if (byRoom.get(leave.room()) instanceof Pending pending) {
      pending.open.add(leave);
      pending.last = leave;
      pending.start = null;
    }
  }

  /** The user's clients are told that it has left, perhaps by somebody else's write. */
  void onLeft(String room) {
    if (byRoom.get(room) instanceof Pending pending) {
      pending.start = null;
    }
  }

  void onEnded(Save save, WriteOutcome outcome) {
    if (!(byRoom.get(save.room()) instanceof Pending pending) || !pending.open.remove(save)) {
      return;
    }
    if (!(outcome instanceof WriteOutcome.Refused)) {
      pending.mayHaveJoined |= save.head() != null;
    } else if (save.equals(pending.first)) {
      pending.start = null;
    }
    if ((outcome instanceof WriteOutcome.Acknowledged && save.equals(pending.last))
        || (pending.open.isEmpty() && !pending.mayHaveJoined)) {
      byRoom.remove(save.room());
      byRoom = byRoom.isEmpty() ? Map.of() : byRoom;
    }
  }
}
