package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.CausalContext;
import dev.troupe.state.message.Holding;
import dev.troupe.state.message.StateMessage.Covered;
import dev.troupe.state.message.StateMessage.Offers;
import dev.troupe.state.peer.Holders;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.replica.JobQueue;
import dev.troupe.state.replica.StoreQueue;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.time.StateTiming;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Offers all that this node holds to its homes, until they have it.
 *
 * <p>Invariant: a node forgets a shard only when it is not a home, and all three homes have
 * confirmed, in the very view that it has itself, that they have synced exactly what it holds. Two
 * nodes with different views could otherwise each let go because the other had a copy.
 */
public final class HintedHandoff {
  private static final int ROWS_FORGOTTEN_PER_JOB = 512;

  private static final int FEW_WRITERS = 16;

  /** A heal brings back a hundred peers at once, and one round serves many. */
  private static final Duration AFTER_PEER_UP = Duration.ofMillis(20);

  private static final long LONG_AGO = Duration.ofDays(365).toNanos();

  private record Stock(Map<Integer, Long> hashes, Map<Integer, List<Long>> writers, long rows) {
    static Stock of(FactStore store) {
      Map<Integer, Long> hashes = store.hashes();
      var writers = new HashMap<Integer, List<Long>>();
      for (int shard : hashes.keySet()) {
        if (store.causalContext(shard).writerCount() <= FEW_WRITERS) {
          writers.put(shard, store.causalContext(shard).writers());
        }
      }
      return new Stock(hashes, writers, store.rowCount());
    }
  }

  private final Host<?> host;
  private final HintAges ages;
  private final StatePeers peers;
  private final Holders holders;
  private final StoreQueue queue;
  private final RepairTraffic traffic;
  private final int copies;
  private final OnDemandTimer nextRound;
  private final OnDemandTimer earlyRound;
  private final Map<NodeId, Map<Integer, Long>> covered = new HashMap<>();
  private final Set<NodeId> due = new HashSet<>();
  private boolean areAllDue;
  private boolean takingStock;
  private boolean forgetting;

  /** Whether a search of the whole stock may find a shard to forget. */
  private boolean hasNewsToForget;

  private Stock stock = new Stock(Map.of(), Map.of(), 0);
  private long stockView;

  /** Of the first stock in this view, the homes that have yet to get each shard. */
  private final Map<Integer, Set<String>> owed = new HashMap<>();

  /** No shard is forgotten while it has fewer homes than {@code copies}. */
  public HintedHandoff(
      Host<?> host,
      StatePeers peers,
      Holders holders,
      StoreQueue queue,
      RepairTraffic traffic,
      int copies) {
    this.host = host;
    ages = new HintAges(host.nanoTime() - LONG_AGO);
    this.peers = peers;
    this.holders = holders;
    this.queue = queue;
    this.traffic = traffic;
    this.copies = copies;
    nextRound = new OnDemandTimer(host, StateTiming.BETWEEN_OFFERS, this::round);
    earlyRound = new OnDemandTimer(host, AFTER_PEER_UP, this::takeStock);
  }

  /** How many rows the store had at the last round. */
  public long rows() {
    return stock.rows;
  }

  /** How many shards that live elsewhere it had facts of at the last round. */
  public int shardsToHandOver() {
    return (int) stock.hashes.keySet().stream().filter(shard -> !peers.isHome(shard)).count();
  }

  /** All that it held of such shards at this time has reached their homes. */
  public long hintsHomeAsOf() {
    return ages.homeAsOf(shard -> peers.view().group(shard).homes());
  }

  /** Whether it has found, in this view, that it holds nothing but its own shards. */
  public boolean hasHandedOver() {
    return stockView == peers.view().number() && shardsToHandOver() == 0;
  }

  /**
   * Whether all homes have what it held when this view came, and it has let go of what it then held
   * of other shards than its own.
   */
  public boolean hasReachedAllHomes() {
    return stockView == peers.view().number() && owed.isEmpty();
  }

  /** Makes offers now, and from now on. */
  public void round() {
    nextRound.set();
    areAllDue = true;
    takeStock();
  }

  private void takeStock() {
    if (!takingStock && peers.hasJoined()) {
      takingStock = true;
      long view = peers.view().number();
      long askedAt = host.nanoTime();
      // A node that is about to go must count the writes that it has queued.
      JobQueue line = peers.isAboutToGo() ? queue.clients() : queue.repair();
      line.run(
          1,
          Stock::of,
          taken -> {
            takingStock = false;
            stock = taken;
            hasNewsToForget = true;
            if (view != stockView) {
              noteDebts();
            }
            stockView = view;
            if (view == peers.view().number()) {
              dateHints(askedAt);
            }
            owed.keySet().retainAll(stock.hashes.keySet());
            payCovered();
            holders.onStock(taken.hashes.keySet());
            offer();
            forgetNext();
          },
          () -> takingStock = false);
    }
  }

  /** A home that has pulled may have confirmed a hash before any stock had it. */
  private void dateHints(long takenAt) {
    var hints = new HashMap<>(stock.hashes);
    hints.keySet().removeIf(peers::isHome);
    ages.onStock(hints, takenAt);
    hints.forEach(
        (shard, hash) ->
            peers.homesInReach(shard).stream()
                .filter(home -> isCovered(home, shard, hash))
                .forEach(home -> ages.onCovered(shard, home.name(), hash)));
  }

  private void noteDebts() {
    owed.clear();
    for (int shard : stock.hashes.keySet()) {
      owed.put(shard, new HashSet<>(peers.view().group(shard).homes()));
      pay(shard, peers.self().name());
    }
  }

  private void pay(int shard, String home) {
    Set<String> homes = owed.get(shard);
    if (homes != null && peers.isHome(shard) && homes.remove(home) && homes.isEmpty()) {
      owed.remove(shard);
    }
  }

  /** A home may be back, and lack what was written meanwhile. */
  public void onPeerUp(NodeId peer) {
    due.add(peer);
    earlyRound.set();
  }

  /** Confirmations hold for one view. */
  public void onView() {
    covered.clear();
    ages.reset(host.nanoTime() - LONG_AGO);
    round();
  }

  /** Its confirmations no longer hold: its stream has ended, or it is catching up anew. */
  public void distrust(NodeId peer) {
    covered.remove(peer);
    ages.distrust(peer.name());
  }

  /** A home has what this node held. */
  public void onCovered(NodeId from, Covered confirmation) {
    if (confirmation.view() == peers.view().number()) {
      Map<Integer, Long> ofPeer = covered.computeIfAbsent(from, _ -> new HashMap<>());
      for (Holding holding : confirmation.holdings()) {
        ofPeer.put(holding.shard(), holding.hash());
        ages.onCovered(holding.shard(), from.name(), holding.hash());
        boolean isInStock = stock.hashes.getOrDefault(holding.shard(), 0L) == holding.hash();
        if (stockView == confirmation.view() && (isInStock || confirmation.heldIn() == stockView)) {
          pay(holding.shard(), from.name());
        }
        hasNewsToForget =
            hasNewsToForget || (isInStock && mayForget(holding.shard(), holding.hash()));
      }
      forgetNext();
    }
  }

  /** A confirmation of just what is in stock counts whenever that was held. */
  private void payCovered() {
    if (stockView == peers.view().number()) {
      for (int shard : List.copyOf(owed.keySet())) {
        for (Member home : peers.homesInReach(shard)) {
          if (isCovered(home, shard, stock.hashes.getOrDefault(shard, 0L))) {
            pay(shard, home.name());
          }
        }
      }
    }
  }

  private void offer() {
    var offers = new LinkedHashMap<NodeId, List<Holding>>();
    stock.hashes.forEach(
        (shard, hash) -> {
          for (Member home : peers.homesInReach(shard)) {
            if (isDue(home.id()) && !isCovered(home, shard, hash)) {
              offers.computeIfAbsent(home.id(), _ -> new ArrayList<>()).add(holding(shard, hash));
            }
          }
        });
    offers.forEach((home, holdings) -> traffic.send(home, new Offers(List.copyOf(holdings))));
    due.clear();
    areAllDue = false;
  }

  private boolean isDue(NodeId home) {
    return (areAllDue || due.contains(home)) && !home.equals(peers.self());
  }

  /** A hint has few writers, and the home need not tell what it has of all the others. */
  private Holding holding(int shard, long hash) {
    List<Long> writers = peers.isHome(shard) ? null : stock.writers.get(shard);
    return new Holding(shard, hash, false, writers == null ? List.of() : writers);
  }

  private boolean isCovered(Member home, int shard, long hash) {
    return Objects.equals(covered.getOrDefault(home.id(), Map.of()).get(shard), hash);
  }

  private boolean mayForget(int shard, long hash) {
    if (peers.isHome(shard)) {
      return false;
    }
    List<Member> homes = peers.homesInReach(shard);
    return homes.size() >= Math.max(copies, peers.view().group(shard).homes().size())
        && homes.stream().allMatch(home -> isCovered(home, shard, hash));
  }

  private void forgetNext() {
    if (hasNewsToForget && !forgetting && !traffic.isBusy()) {
      Map<Integer, Long> handedOver = forgettable(stock.hashes);
      hasNewsToForget = !handedOver.isEmpty();
      if (hasNewsToForget) {
        forgetAfterReads(handedOver);
      }
    }
  }

  private Map<Integer, Long> forgettable(Map<Integer, Long> hashes) {
    var some = new TreeMap<Integer, Long>();
    hashes.forEach(
        (shard, hash) -> {
          if (mayForget(shard, hash)) {
            some.put(shard, hash);
          }
        });
    return some;
  }

  /**
   * Reads that were accepted while this node was a home must come first. Repair's jobs that are
   * accepted once it is one again must come later, so the forgetting itself goes in their line.
   */
  private void forgetAfterReads(Map<Integer, Long> hashes) {
    long view = peers.view().number();
    forgetting = true;
    queue
        .clients()
        .run(
            0,
            _ -> view,
            _ -> {
              forgetting = false;
              if (view == peers.view().number()) {
                forget(forgettable(hashes), view);
              }
            },
            () -> forgetting = false);
  }

  private void forget(Map<Integer, Long> hashes, long view) {
    forgetting = true;
    queue
        .repair()
        .run(
            ROWS_FORGOTTEN_PER_JOB,
            store -> forgetSome(store, hashes),
            rests -> forgot(rests, view),
            () -> forgetting = false);
  }

  /**
   * One stall of a home leaves a few rows in each of its shards, so many share a sync. A shard is
   * forgotten only if no fact has arrived since it had that hash.
   */
  private static List<Remainder> forgetSome(FactStore store, Map<Integer, Long> hashes) {
    var rests = new ArrayList<Remainder>();
    var unchanged = new ArrayList<Integer>();
    long rows = 0;
    for (var held : hashes.entrySet()) {
      CausalContext causalContext = store.causalContext(held.getKey());
      if (causalContext.hash() != held.getValue()) {
        rests.add(new Remainder(held.getKey(), causalContext.hash(), false));
      } else if (rows < ROWS_FORGOTTEN_PER_JOB) {
        unchanged.add(held.getKey());
        rows += causalContext.liveCount();
      }
    }
    store.forget(unchanged, ROWS_FORGOTTEN_PER_JOB);
    unchanged.forEach(
        shard -> rests.add(new Remainder(shard, store.causalContext(shard).hash(), true)));
    return rests;
  }

  private record Remainder(int shard, long hash, boolean isCovered) {}

  private void forgot(List<Remainder> rests, long view) {
    forgetting = false;
    var unfinished = new TreeMap<Integer, Long>();
    for (Remainder rest : rests) {
      if (rest.hash == 0) {
        stock.hashes.remove(rest.shard);
        owed.remove(rest.shard);
        covered.values().forEach(ofPeer -> ofPeer.remove(rest.shard));
      } else {
        stock.hashes.put(rest.shard, rest.hash);
        if (rest.isCovered && view == peers.view().number()) {
          unfinished.put(rest.shard, rest.hash);
        }
      }
    }
    if (unfinished.isEmpty()) {
      forgetNext();
    } else {
      forget(unfinished, view);
    }
  }
}
