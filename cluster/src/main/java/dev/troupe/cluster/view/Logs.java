package dev.troupe.cluster.view;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the cluster has agreed on about its durable logs.
 *
 * @param since the number of the view from which they are in use, or 0
 * @param lostIn the shards that have ever lost more disks at once than their logs can bear, each
 *     with the number of the view that last recorded that
 * @param acceptedThrough an operator has accepted the losses up to the view of this number
 * @param topicKinds the kinds whose topics are durable, for good
 * @param needThreeDisks whether every commit needs three disks, however few seats its group has
 *     left. That holds from when all groups have five seats until an operator scales the cluster
 *     down
 * @param limits by a node's name, what it has last asked to keep, such as the age of a kind. The
 *     largest of each holds. A node that was removed for its silence may still be among them
 */
public record Logs(
    long since,
    Map<Integer, Long> lostIn,
    long acceptedThrough,
    Set<String> topicKinds,
    boolean needThreeDisks,
    Map<String, Map<String, Long>> limits) {
  /** They are not in use. */
  public static final Logs NONE = new Logs(0, Map.of(), 0, Set.of(), false, Map.of());

  /** Makes the collections immutable, in an order that is the same on every node. */
  public Logs {
    lostIn = Collections.unmodifiableMap(new TreeMap<>(lostIn));
    topicKinds = Collections.unmodifiableSet(new TreeSet<>(topicKinds));
    var sorted = new TreeMap<>(limits);
    sorted.values().removeIf(Map::isEmpty);
    sorted.replaceAll((_, asked) -> Collections.unmodifiableMap(new TreeMap<>(asked)));
    limits = Collections.unmodifiableMap(sorted);
  }

  Logs needingThreeDisks(boolean need) {
    return new Logs(since, lostIn, acceptedThrough, topicKinds, need, limits);
  }

  /** A copy with those limits. */
  public Logs withLimits(Map<String, Map<String, Long>> others) {
    return new Logs(since, lostIn, acceptedThrough, topicKinds, needThreeDisks, others);
  }

  /** What the node of this name has last asked to keep, which may be nothing. */
  public Map<String, Long> limitsOf(String node) {
    return limits.getOrDefault(node, Map.of());
  }

  /** The number of the view that last recorded a loss of the shard, or 0. */
  public long lostIn(int shard) {
    return lostIn.getOrDefault(shard, 0L);
  }

  /** The shards whose loss no operator has accepted yet. */
  public List<Integer> unaccepted() {
    return lostIn.keySet().stream().filter(shard -> lostIn(shard) > acceptedThrough).toList();
  }
}
