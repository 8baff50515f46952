package dev.troupe.state.read;

import dev.troupe.process.NodeId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The reads that are not live, until it is their turn. Each node that is asked has a window of its
 * own, and a read that finds one full steps aside into that node's line.
 *
 * <p>Invariant: a read has a place at a node only until that node has answered. So a slow node
 * holds up only the reads that need it.
 */
final class RecoveryLines {
  /** Whatever is in flight stands in that node's queues ahead of live work. */
  private static final int WINDOW = 512;

  private final Deque<Fetch> arrivals = new ArrayDeque<>();
  private final Map<NodeId, Deque<Fetch>> lines = new LinkedHashMap<>();
  private final Map<NodeId, Integer> placesTaken = new HashMap<>();

  void add(Fetch fetch) {
    arrivals.add(fetch);
  }

  boolean isEmpty() {
    return arrivals.isEmpty() && lines.isEmpty();
  }

  /** Takes one that may start, with its places, or else one whose time is up. */
  @Nullable Fetch poll(boolean mayStart, long now) {
    for (Fetch next; (next = pollHead(mayStart, now)) != null; ) {
      if (next.isOverdue(now)) {
        return next;
      }
      List<NodeId> needed = next.needs();
      if (needed.stream().filter(this::isFull).findFirst().orElse(null) instanceof NodeId full) {
        lines.computeIfAbsent(full, _ -> new ArrayDeque<>()).add(next);
      } else {
        next.places = new HashSet<>(needed);
        needed.forEach(node -> placesTaken.merge(node, 1, Integer::sum));
        return next;
      }
    }
    return null;
  }

  void onAnswered(Fetch fetch, NodeId by) {
    if (fetch.places != null && fetch.places.remove(by)) {
      free(by);
    }
  }

  void onStopped(Fetch fetch) {
    if (fetch.places != null) {
      fetch.places.forEach(this::free);
      fetch.places = null;
    }
  }

  /** Those who wait for this node may now do with another. */
  void reconsider(NodeId node) {
    if (lines.remove(node) instanceof Deque<Fetch> line) {
      line.reversed().forEach(arrivals::addFirst);
    }
  }

  private @Nullable Fetch pollHead(boolean mayStart, long now) {
    for (var all = lines.entrySet().iterator(); all.hasNext(); ) {
      var line = all.next();
      if ((mayStart && !isFull(line.getKey())) || line.getValue().element().isOverdue(now)) {
        Fetch head = line.getValue().remove();
        if (line.getValue().isEmpty()) {
          all.remove();
        }
        return head;
      }
    }
    return arrivals.peek() instanceof Fetch head && (mayStart || head.isOverdue(now))
        ? arrivals.remove()
        : null;
  }

  private boolean isFull(NodeId node) {
    return placesTaken.getOrDefault(node, 0) >= WINDOW;
  }

  private void free(NodeId node) {
    placesTaken.computeIfPresent(node, (_, taken) -> taken > 1 ? taken - 1 : null);
  }
}
