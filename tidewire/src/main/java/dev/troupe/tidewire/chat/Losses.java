package dev.troupe.tidewire.chat;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Remembers when this node last lost another from its reach. Thread-safe. */
final class Losses {
  /** By then all that a loss causes has been told (P2), and the leases that it ends are over. */
  private static final long RECENT = Duration.ofSeconds(5).toNanos();

  private final Node node;
  private final Set<String> inReach = ConcurrentHashMap.newKeySet();
  private volatile long lastAt;

  Losses(Node node) {
    this.node = node;
    lastAt = node.nanoTime() - RECENT;
  }

  void watch() {
    Pid<NodeEvent> watcher =
        node.spawn(
            (_, event) -> {
              if (event instanceof NodeEvent.Down) {
                lastAt = node.nanoTime();
                inReach.remove(event.node().name());
              } else {
                inReach.add(event.node().name());
              }
            });
    node.cluster().subscribe(watcher, event -> event);
  }

  /** Whether the node of this name is out of reach, and no loss is recent. */
  boolean isLongAway(String name) {
    return !name.equals(node.id().name()) && !inReach.contains(name) && !isAnyRecent();
  }

  boolean isAnyRecent() {
    return node.nanoTime() - lastAt < RECENT;
  }
}
