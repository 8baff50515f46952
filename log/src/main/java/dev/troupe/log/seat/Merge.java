package dev.troupe.log.seat;

import dev.troupe.cluster.view.Roster;
import dev.troupe.log.time.Waits;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.EntryDigest;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.LogMessage.Compared;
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
import org.jspecify.annotations.Nullable;

/**
 * One attempt of one seat to take the highest promise and head of each name in a shard. It compares
 * itself with each seat that its {@link Survey} has chosen, a page at a time.
 */
final class Merge {
  /** Pages grow while they take less, and shrink when they take twice as long. */
  private static final long PAGE_NANOS = Duration.ofSeconds(1).toNanos();

  final int shard;
  final Roster roster;

  /** {@link Ballot#NONE} unless it is a {@linkplain Floor sweep}. */
  final Ballot sweep;

  final Survey survey;
  final Waits waits;
  int bytesOfLastPage;

  private final Merges merges;
  private final long step;
  private final Deque<NodeId> sources = new ArrayDeque<>();

  /** That of the present source when it was first compared. */
  private @Nullable Floor floor;

  /** The earliest time of day among the sources, so that no wrong clock abandons a head. */
  private long agreedMillis;

  private int scale = 1;
  private boolean hasChosen;

  Merge(Merges merges, int shard, Roster roster, Ballot sweep) {
    this.sweep = sweep;
    this.merges = merges;
    this.shard = shard;
    this.roster = roster;
    waits = new Waits(merges::nanoTime);
    survey = new Survey(merges, this);
    step = merges.seats.lastStep(shard);
    agreedMillis = merges.wallMillis.getAsLong();
  }

  /** In place of the survey. */
  void chooseAll() {
    choose(new LinkedHashSet<>(roster.seats().stream().map(Roster.Seat::node).toList()));
  }

  /** Whether it knows whom to merge from. */
  boolean hasChosen() {
    return hasChosen;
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

  /** A request has been declined, or will not be answered. */
  void onSilence(NodeId node) {
    if (node.equals(merges.self) || sources.contains(node)) {
      merges.onFailed(this);
    } else {
      survey.onSilence(node);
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

  /** The survey has ended. */
  void choose(Set<NodeId> enough) {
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
