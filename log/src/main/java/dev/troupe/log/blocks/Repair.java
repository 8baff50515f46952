package dev.troupe.log.blocks;

import dev.troupe.cluster.view.Roster;
import dev.troupe.log.store.Blocks;
import dev.troupe.log.store.Entries;
import dev.troupe.log.time.Transfers;
import dev.troupe.log.time.Waits;
import dev.troupe.log.wire.Amendment;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.LogReply.Fetched;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One attempt of a home to fill one name's gaps, from any seat.
 *
 * <p><b>Invariant:</b> a home gives a gap up only if another seat says that it is gone, or if no
 * seat has it. Those answers count under one roster, in which no spare drops what this home lacks.
 * If the seats that have lost their stores may have had all its copies, the view records that
 * first. Any other loss goes among the {@link LostRecords} first.
 *
 * <p>A backup may have a head from one folder, and from older folders not the blocks just below it.
 * The last block before that hole is then a stray, which nothing can vouch for any more. So after a
 * restore or a loss, a home files the strays of a gap before it gives up the rest.
 *
 * <p><b>Invariant:</b> a home that gives a gap up, or gets an amendment without its copy, takes
 * over the highest floor that it was told, and deletes all below it. So it never keeps a text whose
 * amendment has expired, or has lost the new text together with that record.
 */
final class Repair {
  /** So many gaps it fills before other names have their turn. */
  private static final int MOST_STEPS = 32;

  interface Listener {
    /** If not {@code isComplete}, it is to be tried again. */
    void onEnded(long wholeThrough, boolean isComplete);

    /** If not, this attempt is over, and none is to follow until there is room. */
    boolean tryTakeRoom(long wholeThrough, boolean isAmended);

    /** Blocks have proved lost under the roster of that number. */
    void onLoss(long roster);

    /** No seat has these records. Returns whether that is on record, so that they may go. */
    boolean tryRecordLoss(long after, long through);

    /** Every seat in reach has answered, and none has the blocks of a gap. */
    void onOutOfReach();
  }

  private final ShardWork work;
  private final Transfers transfers;
  private final Waits waits;
  private final int shard;
  private final Bytes name;
  private final Listener listener;
  private final Roster roster;
  private final long era;
  private long wholeThrough = -1;
  private long ownFloor;
  private boolean isDamage;
  private boolean hasStray;
  private boolean isAmended;
  private int steps;

  Repair(
      ShardWork work, Transfers transfers, Waits waits, Bytes name, long era, Listener listener) {
    this.work = work;
    this.transfers = transfers;
    this.waits = waits;
    this.name = name;
    this.era = era;
    this.listener = listener;
    shard = work.shard();
    roster = work.roster();
  }

  void start() {
    onDisk(entries -> entries.blocks().lackOf(shard, name), this::onLack);
  }

  private void onLack(Blocks.Lack lack) {
    wholeThrough = lack.wholeThrough();
    ownFloor = lack.floor();
    isDamage = lack.isDamage();
    hasStray = lack.hasStray();
    isAmended = lack.isAmended();
    if (wholeThrough == Long.MAX_VALUE) {
      listener.onEnded(wholeThrough, true);
    } else if (++steps > MOST_STEPS) {
      giveUp();
    } else if (lack.gap() instanceof Fetch gap) {
      if (listener.tryTakeRoom(wholeThrough, lack.isAmended())) {
        transfers.add(lack.bytes(), waits.until(Waits.For.TURN, ended -> fetch(gap, ended)));
      }
    } else {
      onDisk(entries -> entries.blocks().lackOf(shard, name), this::onLack);
    }
  }

  private void fetch(Fetch gap, Runnable ended) {
    var goal =
        new QuorumRead.Goal<Fetched>(
            replies -> !blocksIn(replies).isEmpty(),
            replies -> QuorumRead.isSurelyGone(replies, gap),
            waits.until(
                Waits.For.SEATS,
                replies -> {
                  ended.run();
                  onFetched(gap, replies);
                }));
    ask(gap, goal);
  }

  private void ask(LogQuestion question, QuorumRead.Goal<Fetched> goal) {
    new QuorumRead<>(work.host(), work.questions(), shard, roster, question, Fetched.class, goal)
        .startPatiently(hasStray);
  }

  private void onFetched(Fetch gap, Map<NodeId, Fetched> replies) {
    List<Block> found = blocksIn(replies);
    if ((found.isEmpty() || hasLostCopies(found))
        && Math.min(floorOf(replies), gap.through()) > ownFloor) {
      raiseFloor(gap, floorOf(replies));
      return;
    }
    long gone =
        !found.isEmpty() ? 0 : haveAllReplied(replies) ? gap.through() : goneThrough(replies);
    if (found.isEmpty() && gone <= gap.after()) {
      if (haveAllInReachReplied(replies)) {
        listener.onOutOfReach();
      }
      giveUp();
    } else if (found.isEmpty() && goneThrough(replies) < gone && isUnrecordedLoss(replies)) {
      listener.onLoss(roster.number());
      giveUp();
    } else if (found.isEmpty() && goneThrough(replies) <= gap.after() && isOfAnEarlierEra(gap)) {
      var goal =
          new QuorumRead.Goal<Fetched>(
              this::haveAllReplied, _ -> false, strays -> onStrays(gap, strays));
      ask(new LogQuestion.Strays(gap), goal);
    } else {
      file(gap, found, gone, goneThrough(replies) <= gap.after(), lostThrough(replies));
    }
  }

  private boolean hasLostCopies(List<Block> found) {
    return isAmended
        && found.stream()
            .flatMap(block -> Amendment.allIn(block).values().stream())
            .anyMatch(Amendment::hasLostItsCopy);
  }

  private void raiseFloor(Fetch gap, long floor) {
    onDisk(
        entries -> {
          entries.blocks().onExpiredElsewhere(shard, gap, floor);
          return entries.blocks().lackOf(shard, name);
        },
        this::onLack);
  }

  private boolean isUnrecordedLoss(Map<NodeId, Fetched> replies) {
    List<Roster.Seat> emptied =
        roster.seats().stream()
            .filter(seat -> !(replies.get(seat.node()) instanceof Fetched it) || it.hasForgotten())
            .toList();
    return roster.mayBeAllCopies(emptied.size())
        && emptied.stream().anyMatch(seat -> seat.since() > roster.lostIn());
  }

  private boolean isOfAnEarlierEra(Fetch gap) {
    return gap.epoch().era() != era || gap.after() < gap.epoch().began();
  }

  /** Of rivals for one place, an acknowledged one was on a majority. */
  private void onStrays(Fetch gap, Map<NodeId, Fetched> replies) {
    if (!haveAllReplied(replies)) {
      giveUp();
      return;
    }
    List<Block> all = blocksIn(replies);
    List<Block> best =
        all.stream()
            .min(
                Comparator.comparingLong(Block::after)
                    .thenComparingInt(it -> -Collections.frequency(all, it))
                    .thenComparingLong(it -> -it.timeMillis())
                    .thenComparingLong(Block::author))
            .stream()
            .toList();
    long lost = best.isEmpty() ? gap.through() : 0;
    file(gap, best, lost, false, lost);
  }

  /**
   * @param isUnexplained unless the gap has expired, or is on record here or elsewhere
   * @param lost how far it is known to be lost already
   */
  private void file(Fetch gap, List<Block> found, long gone, boolean isUnexplained, long lost) {
    boolean isLoss = found.isEmpty() && (isUnexplained || isDamage);
    if (isLoss && !listener.tryRecordLoss(gap.after(), Math.min(gone, gap.through()))) {
      giveUp();
      return;
    }
    onDisk(
        entries -> {
          entries.blocks().onLost(shard, gap, isLoss ? gone : lost);
          entries.blocks().onFetched(shard, gap, found, gone);
          return entries.blocks().lackOf(shard, name);
        },
        this::onLack);
  }

  private boolean haveAllReplied(Map<NodeId, Fetched> replies) {
    return roster.seats().stream().allMatch(seat -> hasReplied(seat, replies));
  }

  private boolean haveAllInReachReplied(Map<NodeId, Fetched> replies) {
    return roster.seats().stream()
        .allMatch(seat -> hasReplied(seat, replies) || !work.questions().reaches(seat.node()));
  }

  private static boolean hasReplied(Roster.Seat seat, Map<NodeId, Fetched> replies) {
    return seat.declared() || (replies.get(seat.node()) instanceof Fetched it && it.isOfRoster());
  }

  private static List<Block> blocksIn(Map<NodeId, Fetched> replies) {
    return replies.values().stream().flatMap(reply -> reply.blocks().stream()).toList();
  }

  private static long goneThrough(Map<NodeId, Fetched> replies) {
    return replies.values().stream().mapToLong(Fetched::goneThrough).max().orElse(0);
  }

  private static long lostThrough(Map<NodeId, Fetched> replies) {
    return replies.values().stream().mapToLong(Fetched::lostThrough).max().orElse(0);
  }

  private static long floorOf(Map<NodeId, Fetched> replies) {
    return replies.values().stream().mapToLong(Fetched::floor).max().orElse(0);
  }

  private <T> void onDisk(Function<Entries, T> job, Consumer<T> then) {
    work.onDisk(job, waits.until(Waits.For.ROWS, then), this::giveUp);
  }

  private void giveUp() {
    listener.onEnded(wholeThrough, false);
  }
}
