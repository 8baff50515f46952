package dev.troupe.topics.owner;

import dev.troupe.process.NodeId;
import dev.troupe.process.time.Clock;
import dev.troupe.topics.time.TopicTiming;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the topics have gone that this node has lately handed on, for the relays that come too
 * late. It has a row for a topic at most, and only for a while. Thread-safe.
 */
final class NextOwners {
  private record Move(NodeId node, long since) {}

  private final Clock clock;
  private final Map<String, Move> byId = new ConcurrentHashMap<>();

  NextOwners(Clock clock) {
    this.clock = clock;
  }

  void put(String id, NodeId nextOwner) {
    byId.put(id, new Move(nextOwner, clock.now()));
  }

  void forget(String id) {
    byId.remove(id);
  }

  @Nullable NodeId of(String id) {
    return byId.get(id) instanceof Move nextOwner ? nextOwner.node : null;
  }

  void dropExpired() {
    long now = clock.now();
    byId.values()
        .removeIf(nextOwner -> now - nextOwner.since > TopicTiming.NEXT_OWNER_REMEMBERED_FOR);
  }
}
