package dev.troupe.names.runtime;

import dev.troupe.cluster.view.Group;
import dev.troupe.names.site.Site;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Those who wait for a holder with nothing to send yet. After a fault that can be half of a node's
 * processes, so they are served a window at a time, and all that they then do comes at the pace
 * that the cluster answers. While a name's group is cut off they rest, and cost nothing.
 *
 * <p>It belongs to the protocol's thread.
 */
final class WaitingList {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration ROUND = Duration.ofMillis(200);
  private static final int ROUNDS_BETWEEN_EXPIRIES = 10;
  private static final int BATCH = 128;
  private static final int WAITERS_AN_ENTRY = 8;

  /** Replicas must agree within 3 s of a heal, so until then only a few return in each round. */
  private static final long FOR_REPAIR = Duration.ofSeconds(3).toNanos();

  private static final int RETURNING_PER_ROUND = 500;

  interface Waiter {
    /** Looks for the holder, and then tells, on any thread, whether it is still waiting. */
    void seek(Consumer<Boolean> done);

    void giveUp();
  }

  /** Those who wait for one name. They share a look-up, and so take one place in the window. */
  private record Entry(List<Waiter> waiters, String name, long deadline) {}

  private final Desk desk;
  private final Site site;

  // Each entry is a request of the desk, which bounds them.
  private final ArrayDeque<Entry> due = new ArrayDeque<>();
  private final ArrayDeque<Entry> returning = new ArrayDeque<>();
  private final Map<Integer, List<Entry>> restingByShard = new HashMap<>();

  /** The entries that rest, while they have room for more waiters. */
  private final Map<String, Entry> restingByName = new HashMap<>();

  private final Window window = new Window();
  private boolean roundDue;
  private long rounds;
  private long repairEnds;

  WaitingList(Desk desk) {
    this.desk = desk;
    site = desk.protocol.site;
  }

  void add(String name, Waiter waiter) {
    enqueue(new Entry(List.of(waiter), name, site.now() + PATIENCE.toNanos()));
  }

  private void enqueue(Entry entry) {
    due.add(entry);
    if (!roundDue) {
      roundDue = true;
      site.after(ROUND, this::nextRound);
    }
    if (due.size() == 1) {
      site.soon(this::serve);
    }
  }

  private void serve() {
    AtomicInteger free = window.free();
    while (free.get() >= BATCH && !due.isEmpty() && site.hasView()) {
      List<Entry> batch = new ArrayList<>();
      while (batch.size() < BATCH && !due.isEmpty()) {
        Entry entry = due.remove();
        int shard = site.view().shardOf(entry.name());
        if (isCutOff(shard)) {
          rest(entry, shard);
        } else {
          batch.add(entry);
        }
      }
      free.addAndGet(-batch.size());
      long queued = site.now();
      desk.engine.execute(
          () -> {
            window.onQueued(site.now() - queued);
            batch.forEach(entry -> seek(entry, free));
          });
    }
  }

  private void rest(Entry entry, int shard) {
    Entry earlier = restingByName.get(entry.name());
    if (earlier != null
        && earlier.waiters().size() + entry.waiters().size() <= WAITERS_AN_ENTRY
        && isAsOld(earlier, entry)) {
      earlier.waiters().addAll(entry.waiters());
    } else {
      var resting = new Entry(new ArrayList<>(entry.waiters()), entry.name(), entry.deadline());
      restingByName.put(entry.name(), resting);
      restingByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(resting);
    }
  }

  /** So that nobody gives up much too early, or too late. */
  private static boolean isAsOld(Entry one, Entry other) {
    return Math.abs(one.deadline() - other.deadline()) < PATIENCE.toNanos() / 10;
  }

  private void seek(Entry entry, AtomicInteger free) {
    var seeking = new AtomicInteger(entry.waiters().size());
    for (Waiter waiter : entry.waiters()) {
      waiter.seek(
          stillWaiting -> {
            if (stillWaiting) {
              desk.post(() -> retry(new Entry(List.of(waiter), entry.name(), entry.deadline())));
            }
            if (seeking.decrementAndGet() == 0 && free.incrementAndGet() == BATCH) {
              desk.post(this::serve);
            }
          });
    }
  }

  private void retry(Entry entry) {
    if (!expires(entry)) {
      enqueue(entry);
    }
  }

  private void nextRound() {
    window.adjust(!due.isEmpty(), site.isBackedUp());
    if (++rounds % ROUNDS_BETWEEN_EXPIRIES == 0) {
      due.removeIf(this::expires);
      restingByShard.values().forEach(resting -> resting.removeIf(this::expires));
      restingByShard.values().removeIf(Collection::isEmpty);
    }
    wakeThoseInReach();
    int most = site.now() < repairEnds ? RETURNING_PER_ROUND : Integer.MAX_VALUE;
    for (int i = 0; i < most && !returning.isEmpty(); i++) {
      due.add(returning.remove());
    }
    serve();
    roundDue = !(due.isEmpty() && returning.isEmpty() && restingByShard.isEmpty());
    if (roundDue) {
      site.after(ROUND, this::nextRound);
    }
  }

  private void wakeThoseInReach() {
    for (int shard : List.copyOf(restingByShard.keySet())) {
      if (!isCutOff(shard)) {
        if (returning.isEmpty()) {
          repairEnds = site.now() + FOR_REPAIR;
        }
        for (Entry entry : Objects.requireNonNull(restingByShard.remove(shard))) {
          restingByName.remove(entry.name());
          returning.add(entry);
        }
      }
    }
  }

  private boolean expires(Entry entry) {
    boolean late = site.now() > entry.deadline();
    if (late) {
      restingByName.remove(entry.name(), entry);
      entry.waiters().forEach(Waiter::giveUp);
    }
    return late;
  }

  private boolean isCutOff(int shard) {
    Group group = site.view().group(shard);
    int answering = 0;
    for (String seat : group.seats()) {
      NodeId node = site.reachable(seat);
      answering += node != null && desk.protocol.holder.isResponsive(node) ? 1 : 0;
    }
    return answering < group.majority();
  }
}
