package dev.troupe.tidewire.chat;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import java.util.BitSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The shards from which this node is cut off, at one moment.
 *
 * @param withoutMajority those whose names may be held on the other side
 * @param withoutHome those whose state cannot be read
 */
record Reach(@Nullable View view, BitSet withoutMajority, BitSet withoutHome) {
  static final Reach ALL = new Reach(null, new BitSet(), new BitSet());

  static Reach of(View view, Set<String> nodes) {
    var reach = new Reach(view, new BitSet(), new BitSet());
    for (int shard = 0; shard < view.groups().size(); shard++) {
      Group group = view.group(shard);
      reach.withoutMajority.set(
          shard, group.seats().stream().filter(nodes::contains).count() < group.majority());
      reach.withoutHome.set(shard, group.homes().stream().noneMatch(nodes::contains));
    }
    return reach;
  }

  boolean includesNameOf(String user) {
    return !isAmong(withoutMajority, Chat.USER + "/", user);
  }

  boolean includesRoomsOf(String user) {
    return !isAmong(withoutHome, Chat.ROOMS_OF, user);
  }

  boolean isLike(Reach other) {
    return withoutMajority.equals(other.withoutMajority) && withoutHome.equals(other.withoutHome);
  }

  private boolean isAmong(BitSet shards, String prefix, String user) {
    return !shards.isEmpty() && view != null && shards.get(view.shardOf(prefix + user));
  }
}
