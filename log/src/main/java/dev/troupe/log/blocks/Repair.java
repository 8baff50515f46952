package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Roster;
import dev.troupe.log.seat.LogSeats;
import dev.troupe.log.store.Blocks;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.time.Transfers;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.LogReply;
import dev.troupe.log.wire.LogReply.Fetched;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * One attempt to bring one name's blocks home. A home fills its gaps from any seat. A spare offers
 * its head to the homes, and drops what all of them have.
 *
 * <p><b>Invariant:</b> a home gives a gap up only if another seat says that it is gone, or if no
 * seat has it. Those answers count under one roster, in which no spare drops what this home lacks.
 * If the seats that have lost their stores may have had all its copies, the view records that
 * first.
 *
 * <p>A backup may have a head from one folder, and from older folders not the blocks just below it.
 * The last block before that hole is then a stray, which nothing can vouch for any more. So after a
 * restore or a loss, a home files the strays of a gap before it gives up the rest.
 *
 * <p>A home may have deleted blocks on other terms than today's. One that <em>compares</em> first
 * asks whether another seat still keeps any of those, which makes them a gap.
 */
final class Repair {
  /** So many gaps it fills before other names have their turn. */
  private static final int MOST_STEPS = 32;

  /** A heavier entry goes only to a home that lacks it, since offers are repeated. */
  private static final int LIGHT_ENTRY_BYTES = 512;

  interface Done {
    /** If not {@code isComplete}, it is to be tried again. */
    void accept(long wholeThrough, boolean isComplete);
  }

  private final Host<?> host;
  private final LogSeats seats;
  private final StorePipeline store;
  private final Questions questions;
  private final Transfers transfers;
  private final int shard;
  private final Bytes name;
  private final Done done;
  private final Roster roster;
  private final long era;

  /** Takes the number of the roster under which blocks have proved lost. */
  private final LongConsumer onLoss;

  private long wholeThrough = -1;
  private int steps;
  private Runnable ifUnsure = () -> {};

  Repair(
      Host<?> host,
      LogSeats seats,
      StorePipeline store,
      Questions questions,
      Transfers transfers,
      int shard,
      Bytes name,
      long era,
      LongConsumer onLoss,
      Done done) {
    this.era = era;
    this.onLoss = onLoss;
    this.host = host;
    this.seats = seats;
    this.store = store;
    this.questions = questions;
    this.transfers = transfers;
    this.shard = shard;
    this.name = name;
    this.done = done;
    roster = seats.roster(shard);
  }

  void start() {
    if (seats.isHome(shard)) {
      onDisk(entries -> entries.blocks().lackOf(shard, name), this::onLack);
    } else {
      onDisk(entries -> entries.syncedHeads().get(shard, name), this::offer);
    }
  }

  /** For a home, in place of {@link #start}. {@code ifUnsure} runs if a home has not answered. */
  void startByComparing(Runnable ifUnsure) {
    this.ifUnsure = ifUnsure;
    onDisk(entries -> entries.blocks().deleted(shard, name), this::compare);
  }

  private void compare(List<Fetch> deleted) {
    if (deleted.isEmpty()) {
      ifUnsure = () -> {};
      onDisk(entries -> entries.blocks().lackOf(shard, name), this::onLack);
      return;
    }
    var goal =
        new QuorumRead.Goal<Fetched>(
            this::haveHomesReplied, _ -> true, replies -> onCompared(deleted, replies));
    new QuorumRead<>(host, questions, shard, roster, deleted.getFirst(), Fetched.class, goal)
        .startPatiently();
  }

  private void onCompared(List<Fetch> deleted, Map<NodeId, Fetched> replies) {
    if (!haveHomesReplied(replies)) {
      ifUnsure.run();
    }
    List<Fetch> rest = deleted.subList(1, deleted.size());
    Optional<Block> lowest = blocksIn(replies).stream().min(Comparator.comparingLong(Block::after));
    if (lowest.isEmpty()) {
      compare(rest);
      return;
    }
    onDisk(
        entries -> {
          entries.blocks().onKeptElsewhere(shard, deleted.getFirst(), lowest.get());
          return rest;
        },
        this::compare);
  }

  private boolean haveHomesReplied(Map<NodeId, Fetched> replies) {
    return roster.homes().stream().allMatch(home -> replies.containsKey(home.node()));
  }

  private void onLack(Blocks.Lack lack) {
    wholeThrough = lack.wholeThrough();
    if (wholeThrough == Long.MAX_VALUE) {
      done.accept(wholeThrough, true);
    } else if (++steps > MOST_STEPS) {
      giveUp();
    } else if (lack.gap() instanceof Fetch gap) {
      transfers.add(lack.bytes(), ended -> fetch(gap, ended));
    } else {
      onDisk(entries -> entries.blocks().lackOf(shard, name), this::onLack);
    }
  }

  private void fetch(Fetch gap, Runnable ended) {
    var goal =
        new QuorumRead.Goal<Fetched>(
            replies -> !blocksIn(replies).isEmpty(),
            replies -> QuorumRead.isSurelyGone(replies, gap),
            replies -> {
              ended.run();
              onFetched(gap, replies);
            });
    new QuorumRead<>(host, questions, shard, roster, gap, Fetched.class, goal).startPatiently();
  }

  private void onFetched(Fetch gap, Map<NodeId, Fetched> replies) {
    List<Block> found = blocksIn(replies);
    long gone =
        !found.isEmpty() ? 0 : haveAllReplied(replies) ? gap.through() : goneThrough(replies);
    if (found.isEmpty() && gone <= gap.after()) {
      giveUp();
    } else if (found.isEmpty() && goneThrough(replies) < gone && isUnrecordedLoss(replies)) {
      onLoss.accept(roster.number());
      giveUp();
    } else if (found.isEmpty() && goneThrough(replies) <= gap.after() && isOfAnEarlierEra(gap)) {
      var goal =
          new QuorumRead.Goal<Fetched>(
              this::haveAllReplied, _ -> false, strays -> onStrays(gap, strays));
      new QuorumRead<>(
              host, questions, shard, roster, new LogQuestion.Strays(gap), Fetched.class, goal)
          .startPatiently();
    } else {
      file(gap, found, gone);
    }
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
    file(gap, best, best.isEmpty() ? gap.through() : 0);
  }

  private void file(Fetch gap, List<Block> found, long gone) {
    onDisk(
        entries -> {
          entries.blocks().onFetched(shard, gap, found, gone);
          return entries.blocks().lackOf(shard, name);
        },
        this::onLack);
  }

  private boolean haveAllReplied(Map<NodeId, Fetched> replies) {
    return roster.seats().stream()
        .allMatch(
            seat ->
                seat.declared()
                    || (replies.get(seat.node()) instanceof Fetched it && it.isOfRoster()));
  }

  private static List<Block> blocksIn(Map<NodeId, Fetched> replies) {
    return replies.values().stream().flatMap(reply -> reply.blocks().stream()).toList();
  }

  private static long goneThrough(Map<NodeId, Fetched> replies) {
    return replies.values().stream().mapToLong(Fetched::goneThrough).max().orElse(0);
  }

  private void offer(SeatEntry entry) {
    if (!(entry.head().chain() instanceof Chain chain)) {
      done.accept(wholeThrough, true);
      return;
    }
    long filedThrough = chain.newest().after();
    List<Long> needless = new ArrayList<>();
    Consumer<LogReply> onReply =
        reply -> {
          needless.add(reply instanceof LogReply.Whole(long through) ? through : -1L);
          if (needless.size() == roster.homes().size()) {
            long through = Math.min(Collections.min(needless), chain.newest().last());
            drop(through, through >= filedThrough);
          }
        };
    for (Roster.Seat home : roster.homes()) {
      if (entry.weight() <= LIGHT_ENTRY_BYTES) {
        ask(home.node(), new LogQuestion.Offer(entry), onReply);
      } else {
        mention(home.node(), entry, chain, onReply);
      }
    }
  }

  private void mention(NodeId home, SeatEntry entry, Chain chain, Consumer<LogReply> then) {
    Consumer<Runnable> offer =
        ended -> ask(home, new LogQuestion.Offer(entry), then.andThen(_ -> ended.run()));
    ask(
        home,
        new LogQuestion.Mention(entry.digest(), chain.withoutRecords()),
        reply -> {
          if (reply instanceof LogReply.Behind) {
            transfers.add(entry.weight(), offer);
          } else {
            then.accept(reply);
          }
        });
  }

  private void ask(NodeId seat, LogQuestion question, Consumer<LogReply> then) {
    questions.ask(seat, shard, roster.number(), question, false, then);
  }

  private void drop(long through, boolean isAll) {
    onDisk(
        entries -> entries.blocks().drop(shard, name, through),
        isDone -> {
          if (isDone) {
            done.accept(wholeThrough, isAll);
          } else {
            drop(through, isAll);
          }
        });
  }

  private <T> void onDisk(Function<Entries, T> work, Consumer<T> then) {
    if (seats.serves(shard, roster.number())) {
      store.rows().submit(shard, JobPriority.REPAIR, work, then, this::giveUp);
    } else {
      host.execute(this::giveUp);
    }
  }

  private void giveUp() {
    ifUnsure.run();
    done.accept(wholeThrough, false);
  }
}
