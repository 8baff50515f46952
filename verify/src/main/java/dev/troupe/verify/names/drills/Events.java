package dev.troupe.verify.names.drills;

import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** What the nodes of a cluster have reported, and a way to wait for more. */
record Events(RealCluster cluster) {
  /** One report, without its first word. The time is that of its arrival. */
  record Event(String node, long time, List<String> words) {
    long number(int word) {
      return Long.parseLong(words.get(word));
    }
  }

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(200);

  /** Waits until a check passes. If it never does, its last failure is thrown. */
  static void await(Runnable check) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        check.run();
        return;
      } catch (AssertionError failure) {
        if (System.nanoTime() > deadline) {
          throw failure;
        }
      }
      pass(BETWEEN_LOOKS);
    }
  }

  static void pass(Duration time) {
    long end = System.nanoTime() + time.toNanos();
    while (System.nanoTime() < end) {
      LockSupport.parkNanos(end - System.nanoTime());
    }
  }

  /** The reports that begin with the word {@code kind}. */
  List<Event> of(String kind) {
    return cluster.nodes().stream()
        .flatMap(
            node ->
                node.events().stream()
                    .filter(event -> event.text().startsWith(kind + " "))
                    .map(event -> parse(node, event, kind)))
        .toList();
  }

  private static Event parse(RealNode node, RealNode.Event event, String kind) {
    String rest = event.text().substring(kind.length() + 1);
    return new Event(node.name(), event.nanoTime(), List.of(rest.split(" ")));
  }
}
