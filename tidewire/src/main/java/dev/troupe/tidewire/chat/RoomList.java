package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Position;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How a list of rooms is sent as its difference from the one before, since a whole list at each
 * change would overflow a session that its client holds up.
 */
final class RoomList {
  private RoomList() {}

  static FromUser.Changed difference(
      Map<String, Position> before, Map<String, Position> after, List<Span> ended) {
    var joined = new HashMap<>(after);
    joined.entrySet().removeIf(room -> room.getValue().equals(before.get(room.getKey())));
    var left = new HashSet<>(before.keySet());
    left.removeIf(after::containsKey);
    return new FromUser.Changed(Map.copyOf(joined), Set.copyOf(left), ended);
  }

  static Map<String, Position> apply(Map<String, Position> before, FromUser.Changed change) {
    var after = new HashMap<>(before);
    change.left().forEach(after::remove);
    after.putAll(change.joinedAt());
    return Map.copyOf(after);
  }
}
