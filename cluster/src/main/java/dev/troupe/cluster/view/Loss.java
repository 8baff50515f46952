package dev.troupe.cluster.view;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The shards whose homes all had old, empty or damaged disks at once, so that acknowledged writes
 * may be gone. They stay on record, and refuse agreed reads, until an operator accepts the loss.
 *
 * @param shards each with the number of the view that recorded its loss
 * @param homes the names of their homes at that time
 */
public record Loss(Map<Integer, Long> shards, Set<String> homes) {
  /** Nothing is on record. */
  public static final Loss NONE = new Loss(Map.of(), Set.of());

  /** Why a shard with a loss on record has refused something, be that of state or of logs. */
  public static final String STOPPED =
      "its shard is stopped after a restore or a loss of disks. 'bin/troupe status' says which, and"
          + " 'bin/troupe accept-loss' goes on with what is left";

  /** Makes the collections immutable, in an order that is the same on every node. */
  public Loss {
    shards = Collections.unmodifiableMap(new TreeMap<>(shards));
    homes = Collections.unmodifiableSet(new TreeSet<>(homes));
  }

  /** Whether a later view than that one has recorded a loss of the shard. */
  public boolean isRecordedAfter(int shard, long view) {
    return shards.getOrDefault(shard, 0L) > view;
  }
}
