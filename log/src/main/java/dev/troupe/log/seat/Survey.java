package dev.troupe.log.seat;

import dev.troupe.cluster.view.Roster;
import dev.troupe.log.wire.LogMessage.Progress;
import dev.troupe.log.wire.LogMessage.Standing;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other seats whether they vote, and chooses the sources of a {@link Merge}.
 *
 * <p><b>Invariant:</b> they have all that was ever agreed to by a majority under an earlier roster.
 * Half of the group, rounded up, meets every majority, but only a seat that votes is known to have
 * kept what it agreed to. Without so many it needs every seat.
 *
 * <p>A seat that has ended a merge under this very roster has all that, and so will do as the only
 * source, unless this seat has missed later commits. In a large shard the others therefore let the
 * first seat go ahead, and then compare with it alone.
 *
 * <p>Only an operator can excuse a seat. One that is merely late may have the only copy of a
 * commit, since the other two may have been rolled back unnoticed.
 *
 * <p>If so many seats are given up or known to have lost their stores that they may have had all
 * copies of a commit, it waits until the view records that. After a seat was dropped, fewer may
 * have had all copies, unless some store says that it has merged since.
 */
final class Survey {
  /** So long it waits for the first seat: while that has yet to choose its sources, and in all. */
  private static final long FOR_THE_FIRST_TO_CHOOSE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long FOR_THE_FIRST_TO_END_NANOS = Duration.ofSeconds(20).toNanos();

  /** Without voters each would compare with all, and so give the slowest four times the work. */
  private static final long FOR_IT_WITHOUT_VOTERS_NANOS = Duration.ofMinutes(3).toNanos();

  private final Merges merges;
  private final Merge merge;
  private final int shard;
  private final Roster roster;
  private final Set<NodeId> answered = new LinkedHashSet<>();
  private final Set<NodeId> voters = new LinkedHashSet<>();
  private final Set<NodeId> intact = new LinkedHashSet<>();

  /** As the roster's first seat has last told it. */
  private Progress ofTheFirst = Progress.CHOOSING;

  /** Since when it could have begun, but for that seat. */
  private @Nullable Long waitsSince;

  private boolean needsAllSeats;
  private boolean hasFoundLoss;
  private boolean hasFoundThirdCopies;

  Survey(Merges merges, Merge merge) {
    this.merges = merges;
    this.merge = merge;
    shard = merge.shard;
    roster = merge.roster;
  }

  /** Asks the seats that have not said that they vote. An empty range tries their disks too. */
  void ask() {
    if (waitsSince != null && !merge.hasChosen()) {
      chooseIfEnough();
    }

    boolean asksOwnStore = roster.awaitsThirdCopies();
    if (!asksOwnStore) {
      onStanding(merges.self, merges.standing(shard));
    }
    for (Roster.Seat seat : roster.seats()) {
      NodeId node = seat.node();
      boolean isWanted = waitsSince != null ? node.equals(first()) : !voters.contains(node);
      if (!merge.hasChosen() && isWanted && (asksOwnStore || !node.equals(merges.self))) {
        var nothing = new MergePage.Known(Bytes.EMPTY, Optional.of(Bytes.EMPTY));
        merges.compare(
            merge,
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

  /** Whether enough seats have answered, though it may still let the first one go ahead. */
  boolean canGoOn() {
    return merge.hasChosen() || waitsSince != null;
  }

  /** Whether all have answered, and too few voted, as after a power cut. */
  boolean needsAllSeats() {
    return needsAllSeats;
  }

  /** Whether it waits for the view to record a loss. */
  boolean awaitsRecord() {
    return hasFoundLoss && !merge.hasChosen();
  }

  /** The seats that it has not heard from. */
  Stream<NodeId> awaited() {
    return roster.seats().stream()
        .filter(seat -> !seat.declared() && !answered.contains(seat.node()))
        .map(Roster.Seat::node);
  }

  void onSilence(NodeId node) {
    if (node.equals(first())) {
      ofTheFirst = Progress.NONE;
    }
  }

  private void onStanding(NodeId node, Standing standing) {
    if (merge.hasChosen()) {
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
      merge.choose(Set.of(node));
    } else {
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
        needsAllSeats = true;
        chooseAfterTheFirst(answered);
      }
    }
  }

  private NodeId first() {
    return roster.seats().getFirst().node();
  }

  /** If so it merges for {@link ThirdCopies}, which another seat's earlier merge does not cover. */
  private boolean mayLackNewCommits() {
    return roster.quorum() < roster.homes().size() || merges.seats.mayHaveMissed(shard);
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
          case COPYING ->
              waited < (needsAllSeats ? FOR_IT_WITHOUT_VOTERS_NANOS : FOR_THE_FIRST_TO_END_NANOS);
          case NONE, MERGED -> false;
        };
    if (isFirstAhead && mayWait()) {
      waitsSince = merges.nanoTime() - waited;
    } else {
      merge.choose(enough);
    }
  }
}
