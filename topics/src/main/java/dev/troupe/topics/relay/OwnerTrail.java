package dev.troupe.topics.relay;

import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The way from a topic's former owner to its present one, each of which names its next owner. A
 * relay follows it beside its search, which may take longer than the topic stays anywhere.
 */
final class OwnerTrail {
  /** Most moves, and their searches, are over by then, and so cause no message. */
  static final long PAUSE = Duration.ofMillis(200).toNanos();

  private static final int MOST_PAUSES = 5;

  /** Since the last pause. While a topic is on its way, its trail may lead in a circle. */
  private final Set<NodeId> tried = new HashSet<>(2);

  private NodeId next;
  private int pauses;

  OwnerTrail(NodeId nextOwner) {
    next = nextOwner;
  }

  NodeId next() {
    return next;
  }

  void onTried(NodeId node) {
    tried.add(node);
  }

  /** Takes in a refusal. Returns whether it names a node that is worth trying at once. */
  boolean leadsOnTo(@Nullable NodeId nextOwner) {
    if (nextOwner == null || tried.contains(nextOwner)) {
      return false;
    }
    next = nextOwner;
    return true;
  }

  /** Returns false if the next owner has been waited for long enough. */
  boolean mayPause() {
    tried.clear();
    return ++pauses <= MOST_PAUSES;
  }
}
