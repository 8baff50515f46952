package dev.troupe.log.seat;

import dev.troupe.cluster.protocol.StoreWitness;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Roster;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which shards this node sits in, and in which of them it may vote.
 *
 * <p><b>Invariant:</b> a seat votes only once it has merged since this start and this store took
 * it, or if it took it before anything could be committed, or if a {@link StoreWitness} proves that
 * it has the very store with which the last start voted. No disk is trusted alone, so a rollback
 * need not be noticed.
 *
 * <p><b>Invariant:</b> a seat serves only the roster of its newest view. So once it has answered a
 * merge, nothing more is counted together with the answers of the start that the merger replaces.
 */
public final class LogSeats {
  private static final int FIRST_VERSION_AFTER_RELEASE = 10;

  private final NodeId self;
  private final Runnable renew;
  private @Nullable View view;
  private Rosters rosters = Rosters.NONE;

  /** For each shard, the view in which this start took its seat, or 0 if it has none. */
  private long[] taken = {};

  /** For each shard, the roster under which it has last merged. */
  private long[] merged = {};

  /** For each shard, the last step of its group after which a seat must merge. */
  private long[] toMergeFor = {};

  /** For each shard in which it votes as the last start did, what {@link #taken} then was. */
  private long[] resumed = {};

  private @Nullable StoreWitness witness;

  private final BitSet homes = new BitSet();

  /** The shards that it has merged, and whose blocks it may still lack. */
  private final BitSet lacking = new BitSet();

  /** The shards of which it may have missed a commit since their last merge began. */
  private final BitSet doubted = new BitSet();

  /** The shards that it is to merge for that reason. */
  private final BitSet owed = new BitSet();

  private volatile Votes votes = Votes.NONE;
  private IntConsumer fetchBlocks = _ -> {};

  /** Seats that were taken in this view or earlier were those of a store that is lost. */
  private long lostIn;

  /** {@code renew} asks the cluster to let this start take all its seats anew. */
  public LogSeats(NodeId self, Runnable renew) {
    this.self = self;
    this.renew = renew;
  }

  public void onView(View next) {
    int shards = next.groups().size();
    View before = view;
    view = next;
    if (next.logs().since() == 0) {
      return;
    }
    rosters = Rosters.in(next);
    taken = Arrays.copyOf(taken, shards);
    merged = Arrays.copyOf(merged, shards);
    resumed = Arrays.copyOf(resumed, shards);
    toMergeFor = Arrays.copyOf(toMergeFor, shards);
    for (int shard = 0; shard < shards; shard++) {
      if (toMergeFor[shard] == 0 || before == null || !movesNoCommit(before, next, shard)) {
        toMergeFor[shard] = next.group(shard).placedIn();
      }
      taken[shard] = rosters.of(shard).seatOf(self).map(Roster.Seat::since).orElse(0L);
      merged[shard] = Math.max(merged[shard], next.logs().since());
      lacking.set(shard, lacking.get(shard) && sitsIn(shard));
      doubted.set(shard, doubted.get(shard) && sitsIn(shard));
      homes.set(shard, rosters.of(shard).homes().stream().anyMatch(it -> it.node().equals(self)));
    }
    publishVotes();
  }

  /**
   * Whether the group has taken no step, or has only dropped a leaver. No commit since the vacancy
   * began has counted that, and whoever has merged since then has all earlier ones.
   */
  private boolean movesNoCommit(View before, View next, int shard) {
    Group was = before.group(shard);
    Group is = next.group(shard);
    return is.placedIn() == was.placedIn()
        || (next.number() == before.number() + 1
            && was.vacancy().isPresent()
            && is.places().equals(was.seats())
            && is.places().size() == Group.SEATS);
  }

  /** As of now, for any thread. A change shows here before any job that follows from it is made. */
  Votes votes() {
    return votes;
  }

  private void publishVotes() {
    var voting = new BitSet();
    IntStream.range(0, shards()).filter(this::votes).forEach(voting::set);
    votes = new Votes(rosters, voting, homes);
    if (witness != null && view != null) {
      witness.record(new StoreWitness.Trust(view.number(), voting));
    }
  }

  /** It votes in the seats that its name has had ever since. It still owes their merges. */
  public void resume(StoreWitness.Trust last) {
    View now = Objects.requireNonNull(view);
    for (int shard = 0; shard < shards(); shard++) {
      Group group = now.group(shard);
      if (last.shards().get(shard)
          && sitsIn(shard)
          && group.taken().get(group.places().indexOf(self.name())) <= last.view()
          && roster(shard).lostIn() <= last.view()) {
        resumed[shard] = taken[shard];
      }
    }
  }

  /** From now on, for the next start. */
  public void recordVotesIn(StoreWitness ofOpenStore) {
    witness = ofOpenStore;
    publishVotes();
  }

  /** The store is damaged, so nothing is left of the last start. */
  public void forgetLastStart() {
    Arrays.fill(resumed, 0);
    publishVotes();
  }

  /** {@code task} is given each shard that has merged, and must lead to {@link #onWhole}. */
  public void afterEachMerge(IntConsumer task) {
    fetchBlocks = task;
  }

  /** It has the blocks that it should have. Returns whether that now holds of all its seats. */
  public boolean onWhole(int shard) {
    lacking.clear(shard);
    return lacking.isEmpty();
  }

  /** How many of its seats have merged, and are homes that may still lack commits or blocks. */
  public int fetching() {
    var behind = (BitSet) lacking.clone();
    behind.or(doubted);
    behind.or(owed);
    return (int) behind.stream().filter(shard -> isCaughtUp(shard) && isHome(shard)).count();
  }

  /** Whether any of its homes has yet to fetch the blocks below the heads that it has merged. */
  public boolean lacksBlocks() {
    return lacking.intersects(homes);
  }

  /** The same for one shard. */
  public boolean lacksBlocks(int shard) {
    return lacking.get(shard) && isHome(shard);
  }

  void doubt(int shard) {
    doubted.set(shard);
  }

  IntStream doubted() {
    return doubted.stream();
  }

  void oweMerge(int shard) {
    owed.set(shard);
  }

  /** Whether the merge that it owes is for that reason too. */
  boolean mayHaveMissed(int shard) {
    return owed.get(shard);
  }

  void onMergeBegun(int shard) {
    owed.set(shard, owed.get(shard) || doubted.get(shard));
    doubted.clear(shard);
  }

  public boolean isHome(int shard) {
    return homes.get(shard);
  }

  /** It has answered under no later roster than its view's, so a renewal fences off all of them. */
  public void onStoreLost() {
    lostIn = view == null ? 0 : view.number();
    publishVotes();
    renew.run();
  }

  /** None until the cluster uses logs. */
  public int shards() {
    return rosters.shards();
  }

  /** Whether no node of release 0.1.0 can be a member any more. */
  public boolean areAllUpgraded() {
    return view != null && view.version() >= FIRST_VERSION_AFTER_RELEASE;
  }

  /** How many the cluster has. */
  public int members() {
    return view == null ? 0 : view.members().size();
  }

  public Roster roster(int shard) {
    return rosters.of(shard);
  }

  public boolean sitsIn(int shard) {
    return taken[shard] > 0;
  }

  /** See {@link Rosters#hasUnacceptedLoss}. */
  public boolean hasUnacceptedLoss(int shard) {
    return rosters.hasUnacceptedLoss(shard);
  }

  /**
   * Whether this node is to give a shard all that it has of it: its loss is not accepted yet, this
   * node had no seat when that was recorded, and all seats would understand.
   */
  public boolean mustReturn(int shard) {
    if (!areAllUpgraded() || !hasUnacceptedLoss(shard)) {
      return false;
    }
    Group group = Objects.requireNonNull(view).group(shard);
    int place = group.places().indexOf(self.name());
    return place < 0 || group.taken().get(place) > roster(shard).lostIn();
  }

  /** Whether it has a seat in this very roster, with the store that took that seat. */
  public boolean serves(int shard, long roster) {
    return shard < shards() && taken[shard] > lostIn && rosters.of(shard).number() == roster;
  }

  public boolean votes(int shard) {
    return isCaughtUp(shard) || (taken[shard] > lostIn && resumed[shard] == taken[shard]);
  }

  /** Whether it would vote without the word of the last start. */
  boolean isCaughtUp(int shard) {
    return taken[shard] > lostIn && merged[shard] >= taken[shard];
  }

  /**
   * Whether it has yet to merge, for its own vote, after a step of the group, or for a third copy.
   */
  boolean owesMerge(int shard) {
    return isAwaited(shard) || (sitsIn(shard) && owed.get(shard));
  }

  /** Whether it has merged under the shard's present roster, with the store that it has now. */
  boolean hasMerged(int shard) {
    return counts(shard) && merged[shard] == rosters.of(shard).number();
  }

  /** Whether its vote, or the group's next step, waits for a merge. */
  boolean isAwaited(int shard) {
    return sitsIn(shard) && (!isCaughtUp(shard) || merged[shard] < toMergeFor[shard]);
  }

  /** Whether its answers may count towards a majority. */
  public boolean counts(int shard) {
    return votes(shard) && !rosters.of(shard).isLeaver(self);
  }

  /** Whether its merge is awaited, and would not hold up that of a vacancy's heir. */
  boolean isUrgent(int shard) {
    Roster roster = rosters.of(shard);
    return isAwaited(shard) && !(isCaughtUp(shard) && roster.voting() < roster.seats().size());
  }

  void onMerged(int shard, long roster) {
    if (owesMerge(shard)) {
      lacking.set(shard);
    }
    merged[shard] = Math.max(merged[shard], roster);
    owed.clear(shard);
    publishVotes();
    fetchBlocks.accept(shard);
  }

  /** The newest view after which any of its groups may take another step. */
  public long settledView() {
    long settled = view == null ? 0 : view.number();
    for (int shard = 0; shard < shards(); shard++) {
      if (owesMerge(shard) || (lacking.get(shard) && isHome(shard))) {
        settled = Math.min(settled, lastStep(shard) - 1);
      }
    }
    return settled;
  }

  long lastStep(int shard) {
    return Objects.requireNonNull(view).group(shard).placedIn();
  }
}
