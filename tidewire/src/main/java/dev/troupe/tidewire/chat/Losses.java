package dev.troupe.tidewire.chat;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Remembers when this node has lost others from its reach, and got them back. Thread-safe. */
final class Losses {
  /** By then all that a loss causes has been told (P2), and the leases that it ends are over. */
  private static final long RECENT = Duration.ofSeconds(5).toNanos();

  /** Replicas agree within 3 s of a heal, and a cut takes 3 s to be noticed. The rest is slack. */
  private static final long TO_CATCH_UP = Duration.ofSeconds(8).toNanos();

  /**
   * A leave is believed without a home 5 s after a cut at the soonest, which takes 3 s to notice.
   */
  private static final long MISSES_A_LEAVE = Duration.ofSeconds(2).toNanos();

  /** Among more nodes, all three disks of a write can be on the smaller side of a cut. */
  static final int THREE_ARE_MOST_OF = 5;

  private record Span(long from, long to) {
    boolean isLong() {
      return to - from >= MISSES_A_LEAVE;
    }

    Span sharedWith(Span other) {
      return new Span(Math.max(from, other.from), Math.min(to, other.to));
    }
  }

  private final Node node;
  private final Map<String, Long> lostAt = new ConcurrentHashMap<>();

  /** This node is among them, if it has itself come back from the smaller side of a cut. */
  private final Map<String, Long> returnedAt = new ConcurrentHashMap<>();

  /** The last long absence of each node. */
  private final Map<String, Span> absences = new ConcurrentHashMap<>();

  private final Set<String> inReach = ConcurrentHashMap.newKeySet();
  private final long startedAt;
  private volatile long lastAt;
  private volatile long lastSilenceAt;

  /** When this node first had most nodes in reach. */
  private @Nullable Long joinedAt;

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
   * Whether the replicas in reach have all been away, and another was lost before they could catch
   * up with it. They may then lack what was acknowledged meanwhile.
   */
  boolean mayAllBeBehind(List<String> replicas) {
    List<String> present = replicas.stream().filter(this::reaches).toList();
    return replicas.stream()
        .filter(replica -> !present.contains(replica))
        .anyMatch(
            away ->
                switch (present.size()) {
                  case 1 ->
                      !hasCaughtUp(returnedAt.getOrDefault(present.getFirst(), startedAt), away);
                  case 2 -> members().size() > THREE_ARE_MOST_OF && mayBothLag(present, away);
                  default -> false;
                });
  }

  private boolean hasCaughtUp(long backAt, String with) {
    return lostAt.get(with) instanceof Long lost && lost - backAt >= TO_CATCH_UP;
  }

  /**
   * Only the time counts in which the two were away and the third was in reach. After a pause or a
   * cut of its own this node has lost all three, and that says nothing about them.
   */
  private boolean mayBothLag(List<String> two, String third) {
    if (!(absences.get(two.getFirst()) instanceof Span one
        && absences.get(two.getLast()) instanceof Span other
        && lostAt.get(third) instanceof Long lost)) {
      return false;
    }
    Span joint = one.sharedWith(other);
    var presence = new Span(absences.get(third) instanceof Span last ? last.to() : startedAt, lost);
    return joint.sharedWith(presence).isLong() && !hasCaughtUp(joint.to(), third);
  }

  private Set<String> members() {
    return node.cluster().view().map(view -> view.members().keySet()).orElse(Set.of());
  }

  private boolean reaches(String name) {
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
      absences.keySet().retainAll(members);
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
    if (joinedAt != null) {
      noteAbsence(name, new Span(lostAt.getOrDefault(name, joinedAt), now));
    }
    inReach.add(name);
    if (reachesMostOf(members)) {
      joinedAt = Objects.requireNonNullElse(joinedAt, now);
    }
  }

  private void noteAbsence(String name, Span absence) {
    if (absence.isLong()) {
      absences.put(name, absence);
    }
  }

  private boolean reachesMostOf(Set<String> members) {
    return 2 * (1 + inReach.size()) > members.size();
  }
}
