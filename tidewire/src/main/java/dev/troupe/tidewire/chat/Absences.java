package dev.troupe.tidewire.chat;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The nodes whose disks this one cannot ask: members that are out of reach, and former ones that
 * have not handed over. They count by name, as the copies of a write do. Thread-safe.
 */
final class Absences {
  /** A write reaches the homes within 3 s, and a cut that ends that is noticed within 4. */
  private static final long TO_SPREAD = Duration.ofSeconds(7).toNanos();

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  private final Node node;

  /** By name, the nodes in reach. */
  private final Map<String, Long> backSince = new ConcurrentHashMap<>();

  private volatile long lastFewAt;

  Absences(Node node) {
    this.node = node;
    lastFewAt = node.nanoTime();
  }

  void watch() {
    node.spawn(new Watcher());
  }

  /** Whether they may have all copies of a write. */
  boolean mayHideAWrite() {
    return absentNow().size() >= Group.HOMES;
  }

  /** When they had last been too few for that, for as long as a write takes to spread. */
  long lastFewAt() {
    return lastFewAt;
  }

  /**
   * A time from before which every write was on the homes in reach when a read began, if one is
   * known. While many are absent, it is from before they went.
   */
  OptionalLong spreadUntil(long began) {
    Set<String> absent = absentNow();
    boolean areMany = absent.size() >= Group.HOMES;
    long few = lastFewAt;
    long time = (areMany && few - began < 0 ? few : began) - TO_SPREAD;
    List<String> returned =
        node.cluster().reachable().stream()
            .map(Member::name)
            .filter(name -> !(backSince.get(name) instanceof Long back) || back - time > 0)
            .toList();
    absent.addAll(returned);
    return returned.isEmpty() || absent.size() < Group.HOMES
        ? OptionalLong.of(time)
        : OptionalLong.empty();
  }

  private Set<String> absentNow() {
    var names = new HashSet<String>();
    node.cluster().view().ifPresent(view -> names.addAll(view.members().keySet()));
    names.remove(node.id().name());
    node.cluster().reachable().forEach(member -> names.remove(member.name()));
    names.addAll(node.state().formerHolders());
    return names;
  }

  private final class Watcher implements Behavior<Optional<NodeEvent>> {
    /** When they last ceased to be many. */
    private long fewSince = lastFewAt;

    @Override
    public void onStart(Context<Optional<NodeEvent>> self) {
      node.cluster().subscribe(self.pid(), Optional::of);
      self.sendEvery(BETWEEN_LOOKS, Optional.empty());
    }

    @Override
    public void onMessage(Context<Optional<NodeEvent>> self, Optional<NodeEvent> event) {
      long now = node.nanoTime();
      if (event.orElse(null) instanceof NodeEvent.Up(var member)) {
        backSince.put(member.name(), now);
      } else {
        event.ifPresent(down -> backSince.remove(down.node().name()));
      }
      if (mayHideAWrite()) {
        fewSince = now;
      } else if (now - fewSince > TO_SPREAD) {
        lastFewAt = now;
      }
    }
  }
}
