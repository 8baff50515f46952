package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.view.Horizon;
import dev.troupe.cluster.view.View;
import dev.troupe.state.peer.Holders;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.replica.StoreQueue;
import dev.troupe.state.write.WriteCoordinator;

/**
 * This node's part in raising the {@link Horizon}.
 *
 * <p>Invariant: when all members have handed over, the three homes of each shard have every write
 * that was or will be acknowledged with the help of a former member. Such a write began before its
 * writer knew of the view that is due, so it had ended when all were quiet. And some member has a
 * copy of it, since fewer disks are missing or in doubt than it had copies.
 *
 * <p>Invariant: a store is stamped only after it has handed over. So no copy of it that has the
 * stamp has an older row that the homes have not seen.
 */
public final class HorizonReporter {
  private final StatePeers peers;
  private final Holders holders;
  private final StoreQueue queue;
  private final WriteCoordinator writer;
  private final HintedHandoff hintedHandoff;
  private final CatchUp catchUp;
  private long due;
  private long begunBeforeDue;
  private long lostStoreIn;

  /** It only looks at what these do anyway. */
  public HorizonReporter(
      StatePeers peers,
      Holders holders,
      StoreQueue queue,
      WriteCoordinator writer,
      HintedHandoff hintedHandoff,
      CatchUp catchUp) {
    this.peers = peers;
    this.holders = holders;
    this.queue = queue;
    this.writer = writer;
    this.hintedHandoff = hintedHandoff;
    this.catchUp = catchUp;
  }

  /** Notes which writes have begun, if another horizon is due. */
  public void onView() {
    if (peers.view().horizon().due() != due) {
      due = peers.view().horizon().due();
      begunBeforeDue = writer.begun();
    }
  }

  /** A damaged store is being set aside. It may be mended and put back, so a horizon is due. */
  public void onDamage() {
    lostStoreIn = peers.view().number();
  }

  /** Whether no stores but the members' present ones can be merged, as far as this node knows. */
  public boolean isHorizonCurrent() {
    return peers.view().horizon().isCurrent() && (lostStoreIn == 0 || lostStoreIn < due);
  }

  /** Stamps the store if it is time, and returns what there is to tell the leader. */
  public Custody review(boolean wantsHorizon) {
    View view = peers.view();
    boolean quiet = !view.horizon().isCurrent() && writer.arrived() >= begunBeforeDue;
    boolean hasPassedOn =
        quiet
            && view.horizon().quiet()
            && view.holds(peers.self())
            && catchUp.isDone()
            && hintedHandoff.hasReachedAllHomes()
            && holders.areFewMissing();
    if (hasPassedOn) {
      queue.restamp(due);
    }
    boolean handedOver = hasPassedOn && queue.stamp().view() == due;
    return new Custody(
        view.number(),
        quiet,
        handedOver,
        wantsHorizon,
        !holders.vouchesForAll(),
        lostStoreIn,
        catchUp.lostShards());
  }
}
