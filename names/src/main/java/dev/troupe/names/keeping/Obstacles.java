package dev.troupe.names.keeping;

import dev.troupe.names.lock.Holder;
import dev.troupe.names.site.Site;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Quests that cannot succeed until something changes, by what they wait for. In a partition that is
 * so for half of all names, and asking again would only be load. They cost a row each, and are
 * resumed as soon as their obstacle is gone.
 */
final class Obstacles {
  private sealed interface Obstacle {}

  /** Too few of this shard's replicas answer. */
  private record CutOff(int shard) implements Obstacle {}

  /** There is no stream to this node, but the replicas still honour its lease. */
  private record LostHolder(NodeId node) implements Obstacle {}

  private static final class Blocked {
    final List<Quest<?>> quests = new ArrayList<>();
    long until;

    Blocked(long until) {
      this.until = until;
    }
  }

  private final Site site;
  private final Holder holder;
  private final long longestWait;
  private final Map<Obstacle, Blocked> blocked = new LinkedHashMap<>();

  /** After {@code longestWait} a quest is resumed even if nothing seems to have changed. */
  Obstacles(Site site, Holder holder, Duration longestWait) {
    this.site = site;
    this.holder = holder;
    this.longestWait = longestWait.toNanos();
  }

  /** Tells whether the name's replica group is cut off, in which case the quest now waits. */
  boolean blockIfCutOff(Quest<?> quest, String name) {
    if (!site.hasView()) {
      return false;
    }
    var cutOff = new CutOff(site.view().shardOf(name));
    if (isGone(cutOff)) {
      return false;
    }
    block(quest, cutOff);
    return true;
  }

  /** Has a quest wait until the node is back, or its lease ends {@code at} the site's time. */
  void blockUntilLapse(Quest<?> quest, NodeId node, long at) {
    Blocked all = block(quest, new LostHolder(node));
    all.until = Math.min(all.until, at);
  }

  void tick() {
    long now = site.now();
    for (Obstacle obstacle : List.copyOf(blocked.keySet())) {
      if (blocked.get(obstacle) instanceof Blocked all && (now >= all.until || isGone(obstacle))) {
        blocked.remove(obstacle);
        all.quests.forEach(Quest::enqueue);
      }
    }
  }

  private Blocked block(Quest<?> quest, Obstacle obstacle) {
    quest.onBlocked();
    Blocked all = blocked.computeIfAbsent(obstacle, _ -> new Blocked(site.now() + longestWait));
    all.quests.add(quest);
    return all;
  }

  private boolean isGone(Obstacle obstacle) {
    return switch (obstacle) {
      case CutOff(int shard) -> holder.replicasOf(shard).haveResponsiveMajority();
      case LostHolder(NodeId node) -> site.isUp(node);
    };
  }
}
