package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.tidewire.membership.Memberships;
import java.util.BitSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The shards from most of whose seats this node is cut off, at one moment. */
public record Reach(@Nullable View view, BitSet withoutMajority) {
  static final Reach ALL = new Reach(null, new BitSet());

  static Reach of(View view, Set<String> nodes) {
    var reach = new Reach(view, new BitSet());
    for (int shard = 0; shard < view.groups().size(); shard++) {
      Group group = view.group(shard);
      reach.withoutMajority.set(
          shard, group.seats().stream().filter(nodes::contains).count() < group.majority());
    }
    return reach;
  }

  /** Whether the user's record can be read, and its lease be had. */
  public boolean includes(String user) {
    return withoutMajority.isEmpty()
        || view == null
        || !withoutMajority.get(view.shardOf(Memberships.STAYS_OF + user));
  }

  boolean isLike(Reach other) {
    return withoutMajority.equals(other.withoutMajority);
  }
}
