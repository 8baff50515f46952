package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Roster;
import dev.troupe.log.seat.LogSeats;
import dev.troupe.log.store.Amender.Amended;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.store.UntoldLogs;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.LogReply;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Offers the head of each log that a home has amended to the log's spares. A spare hears of few
 * commits, and would otherwise keep the records of its last head until they expire. One that
 * restarts merges anyway, and a home that restarts has its {@link UntoldLogs}.
 */
public final class SpareUpdates {
  private static final int AT_ONCE = 64;
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(5);

  private final Host<?> host;
  private final LogSeats seats;
  private final StorePipeline store;
  private final Questions questions;

  /** A log is here once for each of its spares at most. */
  private final Map<NodeId, SequencedSet<Amended>> owed = new LinkedHashMap<>();

  /** For each log, the offers that are owed or under way. */
  private final Map<Amended, Integer> offersLeft = new HashMap<>();

  private final SequencedSet<Amended> told = new LinkedHashSet<>();
  private int open;
  private boolean isLookDue;

  public SpareUpdates(Host<?> host, LogSeats seats, StorePipeline store, Questions questions) {
    this.host = host;
    this.seats = seats;
    this.store = store;
    this.questions = questions;
  }

  void onAmended(List<Amended> logs) {
    for (Amended log : logs) {
      sparesOf(log.shard()).forEach(spare -> owe(spare, log));
      count(log, 0);
    }
    offerMore();
  }

  /** The logs for which nothing is owed any more, since the last call. */
  List<Amended> takeTold() {
    var taken = List.copyOf(told);
    told.clear();
    return taken;
  }

  private void count(Amended log, int offers) {
    if (offersLeft.merge(log, offers, Integer::sum) > 0) {
      told.remove(log);
    } else {
      offersLeft.remove(log);
      told.add(log);
    }
  }

  private List<NodeId> sparesOf(int shard) {
    if (!seats.isHome(shard)) {
      return List.of();
    }
    Roster roster = seats.roster(shard);
    var spares = new ArrayList<>(roster.seats());
    spares.removeAll(roster.homes());
    return spares.stream().map(Roster.Seat::node).toList();
  }

  private void owe(NodeId spare, Amended log) {
    if (owed.computeIfAbsent(spare, _ -> new LinkedHashSet<>()).add(log)) {
      count(log, 1);
    }
    if (!isLookDue) {
      isLookDue = true;
      host.schedule(AFTER_A_FAILURE, this::look);
    }
  }

  private void look() {
    owed.forEach(
        (spare, logs) ->
            logs.stream()
                .filter(log -> !sparesOf(log.shard()).contains(spare))
                .toList()
                .forEach(
                    log -> {
                      logs.remove(log);
                      count(log, -1);
                    }));
    owed.values().removeIf(SequencedSet::isEmpty);
    isLookDue = !owed.isEmpty();
    if (isLookDue) {
      host.schedule(AFTER_A_FAILURE, this::look);
    }
    offerMore();
  }

  private void offerMore() {
    owed.forEach(
        (spare, logs) -> {
          while (open < AT_ONCE && !logs.isEmpty() && questions.reaches(spare)) {
            Amended log = logs.removeFirst();
            open++;
            store
                .rows()
                .lookUp(
                    null,
                    heads -> heads.get(log.shard(), log.name()),
                    entry -> offer(spare, log, entry),
                    () -> onEnded(spare, log, false));
          }
        });
  }

  private void offer(NodeId spare, Amended log, SeatEntry entry) {
    if (entry.head().chain() == null) {
      onEnded(spare, log, true);
      return;
    }
    questions.ask(
        spare,
        log.shard(),
        seats.roster(log.shard()).number(),
        new LogQuestion.Offer(List.of(entry)),
        false,
        reply -> onEnded(spare, log, reply instanceof LogReply.Whole));
  }

  private void onEnded(NodeId spare, Amended log, boolean isTaken) {
    open--;
    if (isTaken) {
      offerMore();
    } else {
      owe(spare, log);
    }
    count(log, -1);
  }
}
