package dev.troupe.tidewire.chat;

import dev.troupe.state.SharedMap;
import dev.troupe.topics.Position;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** News of a user's rooms, from the replica to which the receiver subscribes. */
record Stored(Map<String, Position> joinedAt, Set<String> left)
    implements UserMessage, KnownRooms.Prompt {
  static Stored of(SharedMap.Change<String, Set<Position>> news) {
    return new Stored(Joins.firstByRoom(news.updated()), news.removed());
  }

  Map<String, Position> applyTo(Map<String, Position> before) {
    if (before.isEmpty()) {
      return joinedAt;
    }
    var rooms = new HashMap<>(before);
    rooms.keySet().removeAll(left);
    rooms.putAll(joinedAt);
    return Map.copyOf(rooms);
  }
}
