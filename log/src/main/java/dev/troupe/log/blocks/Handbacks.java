package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Roster;
import dev.troupe.log.seat.LogSeats;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.time.Transfers;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Gives a {@link Handback} to the names of which this node has blocks as a spare. It goes through a
 * shard's names in order, a page at a time.
 *
 * <p><b>Invariant:</b> while all homes are in reach, it {@linkplain #isWidening says so} as long as
 * they lack a commit that may lie in too few zones. It cannot tell which do. So it suspects all
 * that it has of a shard when a holder tells of one, and whenever such a word may have been lost.
 */
final class Handbacks {
  private static final int NAMES_A_PAGE = 64;
  private static final int SHARDS_AT_ONCE = 32;

  /** Names gather meanwhile, and a home that was only late gets their commits by itself. */
  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(1);

  private final Host<?> host;
  private final LogSeats seats;
  private final StorePipeline store;
  private final Questions questions;
  private final Transfers transfers;

  /** Those that have something to do. */
  private final Map<Integer, Shard> shards = new TreeMap<>();

  private final SequencedSet<Shard> due = new LinkedHashSet<>();
  private int running;
  private boolean isRoundDue;
  private volatile int shardsLeft;
  private volatile boolean isWidening;

  Handbacks(Host<?> host, LogSeats seats, StorePipeline store, Questions questions) {
    this.host = host;
    this.seats = seats;
    this.store = store;
    this.questions = questions;
    transfers = new Transfers(host::nanoTime);
  }

  /** Thread-safe. */
  int shardsLeft() {
    return shardsLeft;
  }

  /** Whether homes in reach have yet to get commits that may lie in too few zones. Thread-safe. */
  boolean isWidening() {
    return isWidening;
  }

  void add(int shard, Bytes name) {
    shard(shard).later.add(name);
  }

  /** The same for names that need not wait for a round. */
  void addNow(int number, List<Bytes> names) {
    if (!names.isEmpty()) {
      Shard shard = shard(number);
      shard.now.addAll(names);
      makeDue(shard);
      startMore();
    }
  }

  /** Some of what it has of a shard by now may lie in too few zones. */
  void suspect(int number) {
    if (shards.get(number) instanceof Shard shard) {
      shard.isSuspect = true;
      isWidening |= isWidening(shard);
      noteOnDisk(shard, true);
    }
  }

  private void noteOnDisk(Shard shard, boolean isSuspect) {
    if (shard.isSuspectOnDisk != isSuspect) {
      shard.isSuspectOnDisk = isSuspect;
      store
          .rows()
          .submit(
              shard.number,
              JobPriority.REPAIR,
              entries -> {
                entries.blocks().setSuspect(shard.number, isSuspect);
                return true;
              },
              _ -> {},
              () -> shard.isSuspectOnDisk = !isSuspect);
    }
  }

  void suspectAll() {
    shards.keySet().forEach(this::suspect);
  }

  private boolean isWidening(Shard shard) {
    return shard.hasSuspects() && absentHomes(shard).isEmpty();
  }

  private List<Roster.Seat> absentHomes(Shard shard) {
    return questions.absentFrom(seats.roster(shard.number).homes());
  }

  private Shard shard(int number) {
    Shard shard = shards.computeIfAbsent(number, Shard::new);
    shardsLeft = shards.size();
    beginRoundLater();
    return shard;
  }

  private void makeDue(Shard shard) {
    if (!shard.isRunning) {
      due.add(shard);
    }
  }

  private void beginRoundLater() {
    if (!isRoundDue && !shards.isEmpty()) {
      isRoundDue = true;
      host.schedule(BETWEEN_ROUNDS, this::beginRound);
    }
  }

  private void beginRound() {
    for (Shard shard : shards.values()) {
      if (shard.now.isEmpty()) {
        shard.now.addAll(shard.later);
        shard.later.clear();
      }
      makeDue(shard);
    }
    startMore();
    isWidening = shards.values().stream().anyMatch(this::isWidening);
    isRoundDue = false;
    beginRoundLater();
  }

  private void startMore() {
    while (running < SHARDS_AT_ONCE && !due.isEmpty()) {
      Shard shard = due.removeFirst();
      // A seat that becomes a home merges, and then looks at all its names.
      boolean isSpare = seats.sitsIn(shard.number) && !seats.isHome(shard.number);
      if (!isSpare || (shard.now.isEmpty() && shard.later.isEmpty())) {
        noteOnDisk(shard, false);
        shards.remove(shard.number);
        shardsLeft = shards.size();
        isWidening &= !shards.isEmpty();
      } else {
        noteAbsentHomes(shard);
        shard.noteSuspects();
        noteOnDisk(shard, shard.hasSuspects());
        if (seats.mustReturn(shard.number)) {
          continue; // The homes may have given up as lost what it has yet to return.
        }
        if (!shard.lastOffers.isEmpty()) {
          start(shard, shard.lastOffers);
        } else if (shard.absent.isEmpty() && !shard.now.isEmpty()) {
          start(shard, shard.now);
        }
      }
    }
  }

  /**
   * A spare can drop nothing while a home is away. But what it took before has lost a copy, and a
   * home that it stood in for may know nothing of that. So it offers those names once more.
   */
  private void noteAbsentHomes(Shard shard) {
    List<Roster.Seat> absent = absentHomes(shard);
    if (absent.isEmpty()) {
      shard.lastOffers.clear();
    } else if (!shard.absent.containsAll(absent)) {
      shard.lastOffers.addAll(shard.now);
      shard.lastOffers.addAll(shard.later);
    }
    shard.absent = absent;
  }

  private void start(Shard shard, NavigableSet<Bytes> from) {
    List<Bytes> page = new ArrayList<>();
    while (page.size() < NAMES_A_PAGE && !from.isEmpty()) {
      page.add(from.removeFirst());
    }
    running++;
    shard.isRunning = true;
    boolean isLastOffer = from == shard.lastOffers;
    Handback.Done done =
        (untold, unfinished, isHeard) -> {
          running--;
          shard.isRunning = false;
          (isHeard || isLastOffer ? from : shard.later).addAll(untold);
          if (!isLastOffer) {
            shard.later.addAll(unfinished);
          }
          if (isHeard) {
            page.stream()
                .filter(shard.narrow::containsKey)
                .filter(it -> !untold.contains(it) && !unfinished.contains(it))
                .forEach(shard.narrow::remove);
            due.add(shard);
          }
          startMore();
        };
    Roster roster = seats.roster(shard.number);
    var work = new ShardWork(host, seats, store, questions, shard.number, roster);
    new Handback(work, transfers, page, shard::onHomesHave, done).start();
  }

  private static final class Shard {
    final int number;
    final NavigableSet<Bytes> now = new TreeSet<>();
    final SequencedSet<Bytes> later = new LinkedHashSet<>();

    /** They are among the others too. */
    final NavigableSet<Bytes> lastOffers = new TreeSet<>();

    /** The suspected names, each with the offset up to which the homes must get its blocks. */
    final Map<Bytes, Long> narrow = new HashMap<>();

    /** Whether all its names are to join those. */
    boolean isSuspect;

    boolean isSuspectOnDisk;

    List<Roster.Seat> absent = List.of();
    boolean isRunning;

    Shard(int number) {
      this.number = number;
    }

    boolean hasSuspects() {
      return isSuspect || !narrow.isEmpty();
    }

    /** Only between its pages, when it has all its names at hand. */
    void noteSuspects() {
      if (isSuspect && absent.isEmpty()) {
        now.forEach(it -> narrow.put(it, Long.MAX_VALUE));
        later.forEach(it -> narrow.put(it, Long.MAX_VALUE));
        isSuspect = false;
      }
    }

    /** A busy name is cleared too, though a slow home always lacks its newest blocks. */
    void onHomesHave(Bytes name, long through, long last) {
      if (narrow.get(name) instanceof Long goal) {
        if (through >= Math.min(goal, last)) {
          narrow.remove(name);
        } else {
          narrow.put(name, Math.min(goal, last));
        }
      }
    }
  }
}
