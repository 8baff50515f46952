package dev.troupe.tidewire.chat;

import dev.troupe.topics.Position;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * How a list of rooms is sent as its difference from the one before, since a whole list at each
 * change would overflow a session that its client holds up.
 *
 * <p>Invariant: a session makes of a difference the very list that the user had, or nothing. It may
 * have missed a list, or had its last from another run of the user.
 */
final class RoomList {
  private RoomList() {}

  static FromUser.Changed difference(Map<String, Position> before, Map<String, Position> after) {
    var joined = new HashMap<>(after);
    joined.entrySet().removeIf(room -> room.getValue().equals(before.get(room.getKey())));
    var left = new HashSet<>(before.keySet());
    left.removeIf(after::containsKey);
    return new FromUser.Changed(Map.copyOf(joined), Set.copyOf(left), digest(after));
  }

  /** Returns nothing if the change was made to another list. */
  static Optional<Map<String, Position>> apply(
      Map<String, Position> before, FromUser.Changed change) {
    var after = new HashMap<>(before);
    change.left().forEach(after::remove);
    after.putAll(change.joinedAt());
    return digest(after) == change.digest() ? Optional.of(Map.copyOf(after)) : Optional.empty();
  }

  /** It is the same on every node, and in any order of the rooms. */
  private static long digest(Map<String, Position> rooms) {
    long sum = 0;
    for (var room : rooms.entrySet()) {
      long hash = mix(mix(1, room.getValue().epoch()), room.getValue().offset());
      for (int i = 0; i < room.getKey().length(); i++) {
        hash = mix(hash, room.getKey().charAt(i));
      }
      sum += hash;
    }
    return sum;
  }

  private static long mix(long hash, long next) {
    long product = (hash + next) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }
}
