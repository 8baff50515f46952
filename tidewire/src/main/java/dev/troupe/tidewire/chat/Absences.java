package dev.troupe.tidewire.chat;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The nodes whose disks this one cannot ask: members that are out of reach, and former ones that
 * have not handed over. They count by name, as the copies of a write do. Thread-safe.
 */
final class Absences {
  private final Node node;

  /** By name, the nodes in reach. */
  private final Map<String, Long> backSince = new ConcurrentHashMap<>();

  Absences(Node node) {
    this.node = node;
  }

  void watch() {
    Behavior<NodeEvent> watcher =
        (_, event) -> {
          if (event instanceof NodeEvent.Up) {
            backSince.put(event.node().name(), node.nanoTime());
          } else {
            backSince.remove(event.node().name());
          }
        };
    node.cluster().subscribe(node.spawn(watcher), event -> event);
  }

  /** Whether they may have all copies of a write. */
  boolean mayHideAWrite() {
    return absentNow().size() >= Group.HOMES;
  }

  /** The same, together with all that have come back since then. */
  boolean mayHaveHiddenAWriteSince(long time) {
    Set<String> absent = absentNow();
    node.cluster().reachable().stream()
        .map(Member::name)
        .filter(name -> !(backSince.get(name) instanceof Long back) || back - time > 0)
        .forEach(absent::add);
    return absent.size() >= Group.HOMES;
  }

  private Set<String> absentNow() {
    var names = new HashSet<String>();
    node.cluster().view().ifPresent(view -> names.addAll(view.members().keySet()));
    names.remove(node.id().name());
    node.cluster().reachable().forEach(member -> names.remove(member.name()));
    names.addAll(node.state().formerHolders());
    return names;
  }
}
