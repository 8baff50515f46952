package dev.troupe.log.seat;

import dev.troupe.cluster.view.Roster;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.EntryDigest;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.LogMessage.Compared;
import dev.troupe.log.wire.LogMessage.Progress;
import dev.troupe.log.wire.LogMessage.Standing;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of one seat to take the highest promise and head of each name in a shard. It first
 * asks all other seats whether they vote. Once enough have answered, it compares itself with each
 * of those, a page at a time.
 *
 * <p><b>Invariant:</b> it ends only when it has all that was ever agreed to by a majority under an
 * earlier roster. Half of the group, rounded up, meets every majority, but only a seat that votes
 * is known to have kept what it agreed to. Without so many it needs every seat.
 *
 * <p>A seat that has ended a merge under this very roster has all that, and so will do as the only
 * source. In a large shard the others therefore let the first seat go ahead, and then compare with
 * it alone.
 *
 * <p>Only an operator can excuse a seat. One that is merely late may have the only copy of a
 * commit, since the other two may have been rolled back unnoticed.
 *
 * <p>If so many seats are given up or known to have lost their stores that they may have had all
 * copies of a commit, it waits until the view records that. After a seat was dropped, fewer may
 * have had all copies, unless some store says that it has merged since.
 */
final class Merge {
  /** Pages grow while they take less, and shrink when they take twice as long. */
  private static final long PAGE_NANOS = Duration.ofSeconds(1).toNanos();

  /** So long it waits for the first seat: while that has yet to choose its sources, and in all. */
  private static final long FOR_THE_FIRST_TO_CHOOSE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long FOR_THE_FIRST_TO_END_NANOS = Duration.ofSeconds(20).toNanos();

  /** That of the shard on this disk. Waiting costs a small one more than it saves. */
  private enum Size {
    UNKNOWN,
    BEING_READ,
    ONE_PAGE,
    LARGER
  }

  final int shard;
  final Roster roster;

  /** {@link Ballot#NONE} unless it is a {@linkplain Floor sweep}. */
  final Ballot sweep;

  private final Merges merges;
  private final long step;
  private final Set<NodeId> answered = new LinkedHashSet<>();
  private final Set<NodeId> voters = new LinkedHashSet<>();
  private final Set<NodeId> intact = new LinkedHashSet<>();
  private final Deque<NodeId> sources = new ArrayDeque<>();

  /** That of the present source when it was first compared. */
  private @Nullable Floor floor;

  /** The earliest time of day among the sources, so that no wrong clock abandons a head. */
  private long agreedMillis;

  /** As the roster's first seat has last told it. */
  private Progress ofTheFirst = Progress.CHOOSING;

  /** Since when it could have begun, but for that seat. */
  private @Nullable Long waitsSince;

  private Size size = Size.UNKNOWN;
  private int scale = 1;
  private boolean hasChosen;
  private boolean hasFoundLoss;
  private boolean hasFoundThirdCopies;

  Merge(Merges merges, int shard, Roster roster, Ballot sweep) {
    this.sweep = sweep;
    this.merges = merges;
    this.shard = shard;
    this.roster = roster;
    step = merges.seats.lastStep(shard);
    agreedMillis = merges.wallMillis.getAsLong();
  }

  /** Asks the seats that have not said that they vote. An empty range tries their disks too. */
  void survey() {
    if (size == Size.UNKNOWN && mayWait()) {
      size = Size.BEING_READ;
      merges.onRows(
          this, entries -> MergePage.ofDigests(entries, shard, Bytes.EMPTY, 1), this::onFirstPage);
    }
    reconsider();
    boolean asksOwnStore = roster.awaitsThirdCopies();
    if (!asksOwnStore) {
      onStanding(merges.self, merges.standing(shard));
    }
    for (Roster.Seat seat : roster.seats()) {
      NodeId node = seat.node();
      boolean isWanted = waitsSince != null ? node.equals(first()) : !voters.contains(node);
      if (!hasChosen && isWanted && (asksOwnStore || !node.equals(merges.self))) {
        var nothing = new MergePage.Known(Bytes.EMPTY, Optional.of(Bytes.EMPTY));
        merges.compare(
            this,
            node,
            Bytes.EMPTY,
            nothing,
            () -> {},
            answer -> {
              hasFoundThirdCopies |= answer.hasThirdCopies();
              onStanding(node, answer.standing());
            });
      }
    }
  }

  /** In place of the survey. */
  void chooseAll() {
    choose(new LinkedHashSet<>(roster.seats().stream().map(Roster.Seat::node).toList()));
  }

  /** Whether it knows whom to merge from. */
  boolean hasChosen() {
    return hasChosen;
  }

  /** Whether enough seats have answered, though it may still let the first one go ahead. */
  boolean canGoOn() {
    return hasChosen || waitsSince != null;
  }

  int scale() {
    return scale;
  }

  /**
   * On busy nodes a page waits far longer than it takes, so large ones end a merge sooner. Nobody
   * waits for a sweep.
   */
  void onPageTook(long nanos) {
    if (nanos > 2 * PAGE_NANOS) {
      scale = Math.max(scale / 2, 1);
    } else if (nanos < PAGE_NANOS && sweep.equals(Ballot.NONE)) {
      scale = Math.min(2 * scale, MergePage.LARGEST_SCALE);
    }
  }

  /** Whether it waits for the view to record a loss. */
  boolean awaitsRecord() {
    return hasFoundLoss && !hasChosen;
  }

  /** The seats that it has not heard from. */
  Stream<NodeId> awaited() {
    return roster.seats().stream()
        .filter(seat -> !seat.declared() && !answered.contains(seat.node()))
        .map(Roster.Seat::node);
  }

  /** A request has been declined, or will not be answered. */
  void onSilence(NodeId node) {
    if (node.equals(merges.self) || sources.contains(node)) {
      merges.onFailed(this);
    } else if (node.equals(first())) {
      ofTheFirst = Progress.NONE;
    }
  }

  /** It is this merge's turn to use the disks. */
  void copy() {
    if (sources.isEmpty()) {
      // A seat that is alone must find damage before it votes, too.
      raiseThen(new Floor(sweep, sweep), () -> deleteSweptAbove(Bytes.EMPTY));
    } else {
      raiseThen(new Floor(sweep, Ballot.NONE), () -> compareAbove(Bytes.EMPTY));
    }
  }

  private void onStanding(NodeId node, Standing standing) {
    if (hasChosen) {
      return;
    }
    answered.add(node);
    if (standing.votes() && !roster.isLeaver(node)) {
      voters.add(node);
    }
    if (standing.hasForgotten()) {
      intact.remove(node);
    } else {
      intact.add(node);
    }
    ofTheFirst = node.equals(first()) ? standing.progress() : ofTheFirst;
    if (standing.progress() == Progress.MERGED
        && !node.equals(merges.self)
        && !mayLackNewCommits()) {
      choose(Set.of(node));
    } else {
      chooseIfEnough();
    }
  }

  private void onFirstPage(MergePage<EntryDigest> page) {
    size = page.through().isPresent() ? Size.LARGER : Size.ONE_PAGE;
    reconsider();
  }

  private void reconsider() {
    if (waitsSince != null && !hasChosen) {
      chooseIfEnough();
    }
  }

  private void chooseIfEnough() {
    if (voters.size() >= roster.mergeQuorum()) {
      chooseAfterTheFirst(voters);
    } else if (awaited().findAny().isEmpty()) {
      int emptied = roster.seats().size() - intact.size();
      boolean isLoss =
          hasFoundThirdCopies
              ? roster.mayBeAllCopiesSinceStep(emptied)
              : roster.mayBeAllCopies(emptied);
      hasFoundLoss = isLoss && roster.lostIn() < roster.number();
      if (hasFoundLoss) {
        waitsSince = null;
      } else {
        chooseAfterTheFirst(answered);
      }
    }
  }

  private NodeId first() {
    return roster.seats().getFirst().node();
  }

  /** If so it may also merge for {@link ThirdCopies}, which another seat's merge does not cover. */
  private boolean mayLackNewCommits() {
    return roster.quorum() < roster.homes().size();
  }

  /** A seat without a vote does not wait while others have one, since its group is short of it. */
  private boolean mayWait() {
    return !first().equals(merges.self)
        && !mayLackNewCommits()
        && (merges.seats.votes(shard) || voters.isEmpty());
  }

  private void chooseAfterTheFirst(Set<NodeId> enough) {
    long waited = waitsSince == null ? 0 : merges.nanoTime() - waitsSince;
    boolean isFirstAhead =
        switch (ofTheFirst) {
          case CHOOSING -> waited < FOR_THE_FIRST_TO_CHOOSE_NANOS;
          case COPYING -> waited < FOR_THE_FIRST_TO_END_NANOS;
          case NONE, MERGED -> false;
        };
    if (isFirstAhead && mayWait() && size != Size.ONE_PAGE) {
      waitsSince = merges.nanoTime() - waited;
    } else {
      choose(enough);
    }
  }

  private void choose(Set<NodeId> enough) {
    hasChosen = true;
    sources.addAll(enough);
    sources.remove(merges.self);
    merges.onChosen(this);
  }

  private void raiseThen(Floor to, Runnable then) {
    if (to.equals(Floor.NONE)) {
      then.run();
    } else {
      merges.onHeads(this, heads -> heads.raiseFloor(shard, to), _ -> then.run());
    }
  }

  private void compareAbove(Bytes after) {
    int times = scale;
    merges.onRows(
        this,
        entries -> new MergePage.Known(MergePage.ofDigests(entries, shard, after, times)),
        known -> merges.comparePage(this, sources.element(), after, known, this::onCompared));
  }

  private void onCompared(Compared answer) {
    agreedMillis = Math.min(agreedMillis, answer.wallMillis());
    Floor theirs = floor = floor == null ? answer.floor() : floor;
    Runnable lastStep =
        () -> merges.onHeads(this, heads -> heads.raiseFloor(shard, theirs), _ -> onSourceDone());
    take(answer.newer(), () -> answer.through().ifPresentOrElse(this::compareAbove, lastStep));
  }

  /** In small jobs, since commits wait behind each. */
  private void take(List<SeatEntry> newer, Runnable then) {
    List<List<SeatEntry>> parts = MergePage.partsOf(newer);
    var left = new int[] {parts.size()};
    for (List<SeatEntry> part : parts) {
      merges.onHeads(
          this,
          heads -> {
            part.forEach(it -> heads.merge(shard, it));
            return part.size();
          },
          _ -> {
            if (--left[0] == 0) {
              then.run();
            }
          });
    }
    if (parts.isEmpty()) {
      then.run();
    }
  }

  private void onSourceDone() {
    sources.remove();
    floor = null;
    copy();
  }

  private void deleteSweptAbove(Bytes after) {
    long longAgo = agreedMillis - merges.abandonedAfter.toMillis();
    merges.onRows(
        this,
        entries -> {
          var _ = entries.floor(shard);
          if (roster.awaitsThirdCopies()) {
            entries.setMergedSince(shard, step);
          }
          return sweep.equals(Ballot.NONE)
              ? new MergePage<EntryDigest>(List.of(), Optional.empty())
              : MergePage.ofSwept(entries, shard, after, longAgo);
        },
        this::delete);
  }

  private void delete(MergePage<EntryDigest> swept) {
    if (swept.items().isEmpty()) {
      swept.through().ifPresentOrElse(this::deleteSweptAbove, () -> merges.onDone(this));
      return;
    }
    merges.onHeads(
        this,
        heads -> {
          swept.items().forEach(it -> heads.delete(shard, it));
          return new MergePage<EntryDigest>(List.of(), swept.through());
        },
        this::delete);
  }
}
