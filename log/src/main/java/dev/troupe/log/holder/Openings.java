package dev.troupe.log.holder;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Begins about 30,000 openings a second at most. A dead node's names come all at once, and at the
 * seats the commits of all other logs would wait behind them.
 */
final class Openings {
  private static final int AT_ONCE = 128;
  private static final Duration BETWEEN_BATCHES = Duration.ofMillis(4);

  private final Host<?> host;

  /** One for each name of this node at most. */
  private final Queue<Runnable> waiting = new ArrayDeque<>();

  private int begun;

  Openings(Host<?> host) {
    this.host = host;
  }

  void add(Runnable opening) {
    waiting.add(opening);
    beginMore();
  }

  private void beginMore() {
    while (begun < AT_ONCE && waiting.poll() instanceof Runnable next) {
      if (begun++ == 0) {
        host.schedule(BETWEEN_BATCHES, this::beginBatch);
      }
      next.run();
    }
  }

  private void beginBatch() {
    begun = 0;
    beginMore();
  }
}
