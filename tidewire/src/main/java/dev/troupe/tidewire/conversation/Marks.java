package dev.troupe.tidewire.conversation;

import dev.troupe.process.TypeName;
import dev.troupe.topics.Position;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * One user's record of how far it has read. A mark never goes back, so marks may be written in any
 * order and any number of times.
 */
@TypeName("tidewire.Marks")
record Marks(Map<String, Position> byRoom) {
  static final Marks NONE = new Marks(Map.of());

  /** A room's offsets rise from one epoch to the next too. */
  static Position later(Position one, Position other) {
    return other.offset() > one.offset() ? other : one;
  }

  Marks with(Map<String, Position> more) {
    if (more.isEmpty()) {
      return this;
    }
    var all = new HashMap<>(byRoom);
    more.forEach((room, position) -> all.merge(room, position, Marks::later));
    return new Marks(Map.copyOf(all));
  }

  Marks onlyIn(Set<String> rooms) {
    var kept = new HashMap<>(byRoom);
    kept.keySet().retainAll(rooms);
    return new Marks(Map.copyOf(kept));
  }
}
