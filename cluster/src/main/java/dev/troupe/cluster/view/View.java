package dev.troupe.cluster.view;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the cluster has agreed on. No two different views have the same number.
 *
 * @param number grows with every change
 * @param members the newest incarnation of each node, by name; a silent node stays for a while
 * @param leaving members that are giving up their seats
 * @param groups one for each shard; their number never changes
 */
public record View(
    long number, Map<String, Member> members, Set<String> leaving, List<Group> groups) {
  /** Makes the collections immutable. */
  public View {
    members = Map.copyOf(members);
    leaving = Set.copyOf(leaving);
    groups = List.copyOf(groups);
  }
}
