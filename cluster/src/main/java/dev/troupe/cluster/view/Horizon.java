package dev.troupe.cluster.view;

import dev.troupe.process.NodeId;
import java.util.List;

/**
 * How far back a disk can still matter. Every acknowledged write from before the horizon is on the
 * three homes of its shard. So a store that no member has used since then is never merged again,
 * and nothing need be remembered for its sake.
 *
 * @param passed the horizon itself, as the number of a view; 0 at first
 * @param earlier the horizon before that one
 * @param due the last view in which a start came or went, or lost a store, or in which a member
 *     wanted another horizon. It is the next horizon
 * @param quiet whether all members have ended the writes that they began before that
 * @param givenUp the starts that have gone since the horizon, and whose disks are missing but not
 *     waited for: an operator gave them up, or they left while they could not vouch for their disks
 */
public record Horizon(long passed, long earlier, long due, boolean quiet, List<NodeId> givenUp) {
  /** That of a new cluster. */
  public static final Horizon NONE = new Horizon(0, 0, 0, false, List.of());

  /** Makes the list immutable. */
  public Horizon {
    givenUp = List.copyOf(givenUp);
  }

  /** Whether the members' present stores are the only ones that may be merged. */
  public boolean isCurrent() {
    return passed >= due;
  }

  /**
   * Whether so many disks were given up that they may have the only copies of a write. They can
   * still be brought back until an operator accepts their loss, and the horizon waits for that.
   */
  public boolean awaitsAcceptance() {
    return givenUp.stream().map(NodeId::name).distinct().count() >= Group.HOMES;
  }
}
