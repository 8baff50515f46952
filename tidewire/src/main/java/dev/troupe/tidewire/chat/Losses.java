package dev.troupe.tidewire.chat;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Remembers when this node has lost others from its reach, and got them back. Thread-safe. */
final class Losses {
  /** By then all that a loss causes has been told (P2), and the leases that it ends are over. */
  private static final long RECENT = Duration.ofSeconds(5).toNanos();

  /** Replicas agree within 3 s of a heal, and a cut takes 3 s to be noticed. The rest is slack. */
  private static final long TO_CATCH_UP = Duration.ofSeconds(8).toNanos();

  private final Node node;
  private final Map<String, Long> lostAt = new ConcurrentHashMap<>();

  /** This node is among them, if it has itself come back from the smaller side of a cut. */
  private final Map<String, Long> returnedAt = new ConcurrentHashMap<>();

  private final Set<String> inReach = ConcurrentHashMap.newKeySet();
  private final long startedAt;
  private volatile long lastAt;
  private volatile long lastSilenceAt;

  Losses(Node node) {
    this.node = node;
    startedAt = node.nanoTime();
    lastAt = startedAt - RECENT;
    lastSilenceAt = lastAt;
  }

  void watch() {
    Pid<NodeEvent> watcher = node.spawn((_, event) -> onEvent(event));
    node.cluster().subscribe(watcher, event -> event);
  }

  /** Whether the node of this name is out of reach, and no loss is recent. */
  boolean isLongAway(String name) {
    return !reaches(name) && !isAnyRecent();
  }

  /** Whether a loss is recent that may have taken 3 s to be noticed. */
  boolean isAnySilenceRecent() {
    return node.nanoTime() - lastSilenceAt < RECENT;
  }

  private boolean isAnyRecent() {
    return node.nanoTime() - lastAt < RECENT;
  }

  /**
   * Whether only one of the replicas is in reach, it has been away, and another was lost before it
   * could catch up with that. It may then lack what was acknowledged meanwhile.
   */
  boolean mayAllBeBehind(List<String> replicas) {
    List<String> present = replicas.stream().filter(this::reaches).toList();
    if (present.size() != 1) {
      return false;
    }
    long backAt = returnedAt.getOrDefault(present.getFirst(), startedAt);
    return replicas.stream()
        .anyMatch(away -> !present.contains(away) && !hasCaughtUp(backAt, away));
  }

  private boolean hasCaughtUp(long backAt, String with) {
    return lostAt.get(with) instanceof Long lost && lost - backAt >= TO_CATCH_UP;
  }

  private Set<String> members() {
    return node.cluster().view().map(view -> view.members().keySet()).orElse(Set.of());
  }

  boolean reaches(String name) {
    return name.equals(node.id().name()) || inReach.contains(name);
  }

  void onEvent(NodeEvent event) {
    String name = event.node().name();
    long now = node.nanoTime();
    Set<String> members = members();
    if (event instanceof NodeEvent.Down down) {
      lastAt = now;
      lastSilenceAt = down.hasEnded() ? lastSilenceAt : now;
      lostAt.keySet().retainAll(members);
      returnedAt.keySet().retainAll(members);
      lostAt.put(name, now);
      inReach.remove(name);
      return;
    }
    if (lostAt.containsKey(name)) {
      returnedAt.put(name, now);
      if (!reachesMostOf(members)) {
        returnedAt.put(node.id().name(), now);
      }
    }
    inReach.add(name);
  }

  private boolean reachesMostOf(Set<String> members) {
    return 2 * (1 + inReach.size()) > members.size();
  }
}
