package dev.troupe.tidewire.chat;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import java.time.Duration;

/** Remembers when another node has last fallen silent. Thread-safe. */
final class Losses {
  /** By then all that a loss causes has been told (P2). */
  private static final long RECENT = Duration.ofSeconds(5).toNanos();

  private final Node node;
  private volatile long lastSilenceAt;

  Losses(Node node) {
    this.node = node;
    lastSilenceAt = node.nanoTime() - RECENT;
  }

  void watch() {
    Pid<NodeEvent> watcher =
        node.spawn(
            (_, event) -> {
              if (event instanceof NodeEvent.Down down && !down.hasEnded()) {
                lastSilenceAt = node.nanoTime();
              }
            });
    node.cluster().subscribe(watcher, event -> event);
  }

  /** Whether a loss is recent that may have taken 3 s to be noticed. */
  boolean isAnySilenceRecent() {
    return node.nanoTime() - lastSilenceAt < RECENT;
  }
}
