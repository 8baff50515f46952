package dev.troupe.names.keeping;

import dev.troupe.names.lock.LockHolder;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Retry loops that cannot succeed until something changes, by what they wait for. In a partition
 * that is so for half of all names, and asking again would only be load. They cost a row each, and
 * are resumed as soon as their obstacle is gone.
 */
final class BlockedRetries {
  private sealed interface Obstacle {}

  /** Too few of this shard's replicas answer. */
  private record CutOff(int shard) implements Obstacle {}

  /** This node is silent, but the replicas still honour its lease. */
  private record LostHolder(NodeId node) implements Obstacle {}

  private static final class Blocked {
    final List<RetryLoop<?>> retryLoops = new ArrayList<>();
    long until;

    Blocked(long until) {
      this.until = until;
    }
  }

  private final NamesRpc rpc;
  private final LockHolder holder;
  private final long longestWait;
  private final Map<Obstacle, Blocked> blocked = new LinkedHashMap<>();

  /** After {@code longestWait} a retry loop is resumed even if nothing seems to have changed. */
  BlockedRetries(NamesRpc rpc, LockHolder holder, Duration longestWait) {
    this.rpc = rpc;
    this.holder = holder;
    this.longestWait = longestWait.toNanos();
  }

  /** Tells whether the name's replica group is cut off, in which case the retry loop now waits. */
  boolean blockIfCutOff(RetryLoop<?> retryLoop, String name) {
    if (!rpc.hasView()) {
      return false;
    }
    var cutOff = new CutOff(rpc.view().shardOf(name));
    if (isGone(cutOff)) {
      return false;
    }
    block(retryLoop, cutOff);
    return true;
  }

  /**
   * Has a retry loop wait until the node is back, or its lease ends {@code at} the RPC layer's
   * time.
   */
  void blockUntilLapse(RetryLoop<?> retryLoop, NodeId node, long at) {
    Blocked all = block(retryLoop, new LostHolder(node));
    all.until = Math.min(all.until, at);
  }

  void tick() {
    long now = rpc.now();
    for (Obstacle obstacle : List.copyOf(blocked.keySet())) {
      if (blocked.get(obstacle) instanceof Blocked all && (now >= all.until || isGone(obstacle))) {
        blocked.remove(obstacle);
        all.retryLoops.forEach(RetryLoop::enqueue);
      }
    }
  }

  private Blocked block(RetryLoop<?> retryLoop, Obstacle obstacle) {
    retryLoop.onBlocked();
    Blocked all = blocked.computeIfAbsent(obstacle, _ -> new Blocked(rpc.now() + longestWait));
    all.retryLoops.add(retryLoop);
    return all;
  }

  private boolean isGone(Obstacle obstacle) {
    return switch (obstacle) {
      case CutOff(int shard) -> holder.replicasOf(shard).haveResponsiveMajority();
      case LostHolder(NodeId node) -> holder.isResponsive(node);
    };
  }
}
