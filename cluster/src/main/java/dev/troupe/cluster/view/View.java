package dev.troupe.cluster.view;

import dev.troupe.process.NodeId;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the cluster has agreed on. No two different views have the same number.
 *
 * @param number grows with every change, not always by one
 * @param members the newest incarnation of each node, in order of name; a silent node stays until
 *     its seats have moved
 * @param leaving members that are giving up their seats
 * @param declared members that an operator says are gone for good, so that nothing waits for them
 * @param unconfirmed members that have replaced a node of the same name which may still be running,
 *     each with the number of the view in which it did. They count towards no majority of a group
 * @param groups one for each shard; their number never changes
 */
public record View(
    long number,
    Map<String, Member> members,
    Set<String> leaving,
    Set<String> declared,
    Map<String, Long> unconfirmed,
    List<Group> groups) {
  /** Every view's number fits in so many bits. */
  public static final int NUMBER_BITS = 33;

  /** Makes the collections immutable, in an order that is the same on every node. */
  public View {
    members = Collections.unmodifiableMap(new LinkedHashMap<>(new TreeMap<>(members)));
    leaving = Collections.unmodifiableSet(new TreeSet<>(leaving));
    declared = Collections.unmodifiableSet(new TreeSet<>(declared));
    unconfirmed = Collections.unmodifiableMap(new TreeMap<>(unconfirmed));
    groups = List.copyOf(groups);
  }

  /** A view in which nobody is declared gone or unconfirmed. */
  public View(long number, Map<String, Member> members, Set<String> leaving, List<Group> groups) {
    this(number, members, leaving, Set.of(), Map.of(), groups);
  }

  /** The shard of a key: the same on every node, in every view and in every release. */
  public int shardOf(String key) {
    return Shards.of(key, groups.size());
  }

  /** The nodes that answer for a shard. */
  public Group group(int shard) {
    return groups.get(shard);
  }

  /** Whether this very start of a node is a member. */
  public boolean holds(NodeId node) {
    Member member = members.get(node.name());
    return member != null && member.id().equals(node);
  }
}
