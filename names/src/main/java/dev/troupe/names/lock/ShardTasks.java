package dev.troupe.names.lock;

import dev.troupe.names.rpc.NamesRpc;
import java.util.ArrayDeque;

/**
 * What must be done for every hold of a shard, when a seat is new or back. The other shards usually
 * need the same at once. So they take their turns in order, a few thousand holds at a time, and
 * each turn waits behind the live tasks that have come since the last, such as look-ups and
 * rulings.
 */
final class ShardTasks {
  private static final int HOLDS_A_TURN = 2048;

  private record Chore(int holds, Runnable task) {}

  private final NamesRpc rpc;
  private final ArrayDeque<Chore> waiting = new ArrayDeque<>();

  ShardTasks(NamesRpc rpc) {
    this.rpc = rpc;
  }

  /** Runs a task for about so many holds, in a later step. */
  void add(int holds, Runnable task) {
    waiting.add(new Chore(holds, task));
    if (waiting.size() == 1) {
      rpc.soon(this::takeTurn);
    }
  }

  private void takeTurn() {
    for (int holds = 0; holds < HOLDS_A_TURN && !waiting.isEmpty(); ) {
      waiting.element().task().run();
      holds += waiting.remove().holds();
    }
    if (!waiting.isEmpty()) {
      rpc.soon(this::takeTurn);
    }
  }
}
