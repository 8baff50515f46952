package dev.troupe.verify.names.drills;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One of five nodes dies silently. Each has {@code named} rooms, and every survivor subscribes to
 * all of the dead node's. Once it hears of the death it subscribes to as many of a living node's,
 * as if for the clients that it takes in. Those are about the proportions of a lost zone.
 */
public final class RelayDrill {
  private static final int NODES = 5;
  private static final int LIVE = 0;
  private static final int SUSPENDED = 1;
  private static final int LAST_LIVE = 2;

  private final RealCluster cluster;
  private final int named;

  private RelayDrill(RealCluster cluster, int named) {
    this.cluster = cluster;
    this.named = named;
  }

  /** Returns what it measured, or throws if a subscriber does not turn live. */
  public static String run(Path folder, int named) {
    try (var cluster = RealCluster.start(folder, NODES, Listeners.class, "-Xmx2g")) {
      return new RelayDrill(cluster, named).run();
    }
  }

  private String run() {
    IntStream.range(0, NODES)
        .mapToObj(index -> cluster.node(index).submit("start " + roomsOf(index)))
        .toList()
        .forEach(CompletableFuture::join);
    for (int index = 1; index < NODES; index++) {
      cluster.node(index).ask("subscribe " + roomsOf(0));
      cluster.node(index).ask("subscribe-after-a-death " + roomsOf(1 + index % (NODES - 1)));
    }
    long cutOff = (NODES - 1L) * named;
    awaitLive(cutOff);
    long earlierSuspensions = tally(SUSPENDED).sum();

    long death = System.nanoTime();
    cluster.node(0).machine().killSilently();
    awaitLive(3 * cutOff);

    return "%,d relays attached again and as many anew, %.2f s after the death; %,d were suspended needlessly"
        .formatted(
            cutOff,
            (tally(LAST_LIVE).max().orElseThrow() - death) / 1e9,
            tally(SUSPENDED).sum() - earlierSuspensions - cutOff);
  }

  private void awaitLive(long times) {
    Events.await(
        () -> {
          long live = tally(LIVE).sum();
          check(live == times, "subscribers have turned live %d times, not %d", live, times);
        });
  }

  private LongStream tally(int word) {
    return cluster.living().stream().mapToLong(node -> tally(node, word));
  }

  private static long tally(RealNode node, int word) {
    return Long.parseLong(node.ask("tally").split(" ", -1)[word]);
  }

  private String roomsOf(int node) {
    return node * named + " " + (node + 1) * named;
  }
}
