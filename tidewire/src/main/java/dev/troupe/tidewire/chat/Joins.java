package dev.troupe.tidewire.chat;

import dev.troupe.state.Kind;
import dev.troupe.state.SharedSet;
import dev.troupe.topics.Position;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is stored of a user in a room: the room's position at each join since the last leave. The
 * first counts. A room's offsets begin at the time of day, so they compare across epochs too, and
 * {@link #repeating} sees to it where a clock is wrong.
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

  static Position first(Set<Position> all) {
    return all.contains(LONG_AGO) ? LONG_AGO : Collections.min(all, IN_TIME);
  }

  /**
   * What a member's repeated join stores. If the clock of the room's new node is behind that of the
   * last, the head would pass for the first join, and withhold all posts before it.
   */
  static Position repeating(@Nullable Position first, Position head) {
    return first != null && IN_TIME.compare(head, first) <= 0 ? first : head;
  }

  /**
   * A repeated join stores its own position, since a leave that is in doubt may yet remove the
   * first. Those in between are of no more use.
   */
  static Stream<Position> superfluous(Set<Position> all, Position latest) {
    return all.stream().filter(join -> join.offset() < latest.offset()).sorted(IN_TIME).skip(1);
  }
}
