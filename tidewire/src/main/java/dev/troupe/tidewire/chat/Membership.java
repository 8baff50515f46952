package dev.troupe.tidewire.chat;

import dev.troupe.topics.Position;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A user's place in a room, where it may read all that comes after {@code joinedAt}. A room's
 * offsets begin at the time of day, so they compare across epochs too.
 */
record Membership(String room, Position joinedAt) {
  /** Joins that did not know of each other have each stored a position. The first counts. */
  static List<Membership> listOf(Map<String, Set<Position>> joinsByRoom) {
    Comparator<Position> inTime = Comparator.comparingLong(Position::offset);
    return joinsByRoom.entrySet().stream()
        .map(room -> new Membership(room.getKey(), Collections.min(room.getValue(), inTime)))
        .toList();
  }

  /** Whether the user has left the room and joined it again since {@code earlier}. */
  boolean beganAfter(Membership earlier) {
    return joinedAt.offset() > earlier.joinedAt.offset();
  }
}
