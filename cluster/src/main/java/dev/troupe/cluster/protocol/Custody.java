package dev.troupe.cluster.protocol;

import dev.troupe.cluster.view.Horizon;
import dev.troupe.cluster.view.Loss;
import java.util.List;

/**
 * What a node tells the leader of the data in its keeping, for the {@link Horizon} and the record
 * of {@link Loss}.
 *
 * @param view the number of the view in which all this holds
 * @param quiet the writes that it began before the view that is due have ended
 * @param handedOver all homes have what it held once all members were quiet, too few disks are
 *     missing to have a write among themselves, and its store is stamped with the view that is due
 * @param wantsHorizon it could forget something after another horizon
 * @param inDoubt whether its disk may lack a write that it has confirmed, and that no home has
 * @param lostStoreIn the view that it had when it last lost its store while running, or 0
 * @param lostShards those of its shards of which no home has a current copy
 */
public record Custody(
    long view,
    boolean quiet,
    boolean handedOver,
    boolean wantsHorizon,
    boolean inDoubt,
    long lostStoreIn,
    List<Integer> lostShards) {
  /** That of a node that has nothing to tell. */
  public static final Custody NONE = new Custody(0, false, false, false, false, 0, List.of());

  /** Makes the list immutable. */
  public Custody {
    lostShards = List.copyOf(lostShards);
  }
}
