package dev.troupe.state.peer;

import dev.troupe.process.NodeId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The former members that have not handed over. A dead machine never does, so those that are known
 * to hold nothing alone are <em>excused</em>, and no longer count against a roll call.
 *
 * <p>Invariant: if an excused node has a copy of an acknowledged write, so has some home.
 */
final class FormerMembers {
  private Set<NodeId> listed = Set.of();
  private Set<NodeId> running = Set.of();
  private final Set<NodeId> excused = new LinkedHashSet<>();
  private List<NodeId> counted = List.of();

  /** The members have agreed on these, some of which may still run. */
  void onListed(List<NodeId> all, List<NodeId> mayRun) {
    listed = new LinkedHashSet<>(all);
    running = Set.copyOf(mayRun);
    excused.retainAll(listed);
    recount();
  }

  /** A node that is starting may learn this before it has the list. */
  void excuse(List<NodeId> nodes) {
    excused.addAll(nodes);
    recount();
  }

  boolean includes(NodeId node) {
    return listed.contains(node);
  }

  List<NodeId> excused() {
    return List.copyOf(excused);
  }

  /** Those that are not excused. */
  List<NodeId> counted() {
    return counted;
  }

  /** Whether one of those had this name. */
  boolean counts(String name) {
    return counted.stream().anyMatch(node -> node.name().equals(name));
  }

  /** How many of those may still run. Of the others only a disk is missing. */
  int countedAsRunning() {
    return (int) counted.stream().filter(running::contains).count();
  }

  private void recount() {
    counted = listed.stream().filter(node -> !excused.contains(node)).toList();
  }
}
