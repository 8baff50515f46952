package dev.troupe.tidewire.chat;

import dev.troupe.state.Kind;
import dev.troupe.state.SharedSet;
import dev.troupe.topics.Position;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * What is stored of a user in a room: the room's position at its join. Of several, from different
 * writers, the first counts. A room's offsets begin at the time of day, so they compare across
 * epochs too.
 */
final class Joins {
  static final Kind<SharedSet<Position>, Set<Position>> KIND = Kind.set(Position.class);

  /** Of no epoch, so a member who has joined here may read all that is retained. */
  static final Position LONG_AGO = new Position(0, 0);

  private static final Comparator<Position> IN_TIME = Comparator.comparingLong(Position::offset);

  private Joins() {}

  /** All members on a node share one copy of a name, and all that were imported one position. */
  static Map<String, Position> firstByRoom(Map<String, Set<Position>> stored) {
    var first = new HashMap<String, Position>();
    stored.forEach((room, all) -> first.put(room.intern(), first(all)));
    return Map.copyOf(first);
  }

  /** The same for a list that may have come from another node. */
  static Map<String, Position> shared(Map<String, Position> rooms) {
    var shared = new HashMap<String, Position>();
    rooms.forEach(
        (room, start) -> shared.put(room.intern(), start.equals(LONG_AGO) ? LONG_AGO : start));
    return Map.copyOf(shared);
  }

  static Position first(Set<Position> all) {
    return all.contains(LONG_AGO) ? LONG_AGO : Collections.min(all, IN_TIME);
  }
}
