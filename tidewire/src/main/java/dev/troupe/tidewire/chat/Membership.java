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
  /** Of no epoch, so a member who has joined here may read all that is retained. */
  static final Position LONG_AGO = new Position(0, 0);

  static final Comparator<Position> IN_TIME = Comparator.comparingLong(Position::offset);

  /**
   * Each join since the last leave has stored a position. The first counts. All members on a node
   * share one copy of a name, and all that were imported one position.
   */
  static List<Membership> listOf(Map<String, Set<Position>> joinsByRoom) {
    return joinsByRoom.entrySet().stream()
        .map(room -> new Membership(room.getKey().intern(), firstOf(room.getValue())))
        .toList();
  }

  private static Position firstOf(Set<Position> joins) {
    return joins.contains(LONG_AGO) ? LONG_AGO : Collections.min(joins, IN_TIME);
  }

  /** Whether the user has left the room and joined it again since {@code earlier}. */
  boolean beganAfter(Membership earlier) {
    return joinedAt.offset() > earlier.joinedAt.offset();
  }
}
