package dev.troupe.tidewire.chat;

import dev.troupe.topics.Position;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far a client had read in the rooms that it was told it had left, by its own word and by its
 * session's. It runs inside that session.
 *
 * <p>Invariant: no post up to there comes again. So another writer can bring the room back with an
 * earlier start, as an import does, but none of its old posts. Offsets are compared across epochs,
 * as in {@link Joins}.
 */
final class LeftRooms {
  /** For a client that forgets a room that it has left. */
  private static final LeftRooms UNKNOWN = new LeftRooms();

  /** Oldest first. It is mostly empty, and then takes no memory. */
  private @Nullable LinkedHashMap<String, Position> reached;

  private LeftRooms() {}

  static LeftRooms of(Optional<Map<String, Position>> brought) {
    if (brought.isEmpty()) {
      return UNKNOWN;
    }
    var left = new LeftRooms();
    brought.get().forEach(left::note);
    return left;
  }

  boolean areKnown() {
    return this != UNKNOWN;
  }

  /** The client is about to be told that it has left a room, in which it stood there. */
  void note(String room, @Nullable Position position) {
    if (this == UNKNOWN || position == null) {
      return;
    }
    reached = reached == null ? new LinkedHashMap<>() : reached;
    reached.putLast(room, position);
    if (reached.size() > Chat.MAX_LEFT_ROOMS) {
      reached.pollFirstEntry();
    }
  }

  boolean hasReached(String room, long offset) {
    return reached != null && reached.get(room) instanceof Position last && last.offset() >= offset;
  }

  /** Where the client stood in the room if that is later, or else {@code start}. */
  Position laterOf(String room, Position start) {
    return reached != null
            && reached.get(room) instanceof Position last
            && last.offset() > start.offset()
        ? last
        : start;
  }
}
