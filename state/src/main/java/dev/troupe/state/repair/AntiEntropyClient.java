package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.Holding;
import dev.troupe.state.message.StateMessage.Covered;
import dev.troupe.state.message.StateMessage.Holdings;
import dev.troupe.state.message.StateMessage.Offers;
import dev.troupe.state.message.StateMessage.Pull;
import dev.troupe.state.message.StateMessage.Supplies;
import dev.troupe.state.peer.Reach;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.replica.StoreQueue;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.store.Supply;
import dev.troupe.state.time.StateTiming;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * Fetches what this node lacks of the shards that it is home to.
 *
 * <p>A writer's facts in a shard are pulled from one node at a time, so a fact that several nodes
 * offer crosses once. Only a few pulls are under way, each for a bounded answer, which paces
 * repair.
 *
 * <p>Under load the other homes always have something new. So no order of preference may be strict:
 * whatever a node in reach offers is pulled in the end, however busy the others keep this one.
 */
public final class AntiEntropyClient {
  private static final int DELETIONS_PER_SUPPLY = 2048;

  /** Of the pulls that fill shards which have yet to catch up. */
  private static final int MAX_FILLING_PULLS = 3;

  /** Readers see what a shard in service lacks. After a heal that is a little from many nodes. */
  private static final int MAX_PULLS_IN_SERVICE = 64;

  private static final int SHARDS_PER_PULL = 32;
  static final int LEAST_WEIGHT_PER_PULL = 4096;

  /**
   * Of the pulls that readers wait for. After a heal each round is slow, so there should be few.
   */
  private static final int WEIGHT_UNDER_WAY = 6 * StoreQueue.REPAIR_PER_TURN;

  /** So often a node that always has more to offer is asked for its oldest, whatever else waits. */
  private static final Duration BETWEEN_FREE_TURNS = Duration.ofSeconds(4);

  private record Merged(List<Supply> supplies, int newBytes) {}

  private final Host<?> host;
  private final StatePeers peers;
  private final Reach reach;
  private final StoreQueue queue;
  private final RepairTraffic traffic;
  private final CatchUp catchUp;
  private final Outliner outliner;
  private final FlowingShards flowing;
  private final Map<NodeId, Source> sources = new LinkedHashMap<>();
  private final List<Source> active = new ArrayList<>();
  private boolean isChoiceDue;
  private volatile boolean pulling;
  private volatile boolean pullingWhatWasMissed;

  /** It tells {@code catchUp} what it has absorbed. */
  public AntiEntropyClient(
      Host<?> host,
      StatePeers peers,
      Reach reach,
      StoreQueue queue,
      RepairTraffic traffic,
      CatchUp catchUp) {
    this.host = host;
    this.peers = peers;
    this.reach = reach;
    this.queue = queue;
    this.traffic = traffic;
    this.catchUp = catchUp;
    outliner = new Outliner(peers);
    flowing = new FlowingShards(host, peers, reach, catchUp);
  }

  /** Confirms the offers that this node has already, and pulls the others. */
  public void onOffers(NodeId from, Offers offers) {
    compare(from, 0, flowing.worthComparing(from, offers.holdings()));
  }

  /** The same, for the answer to a census. */
  public void onHoldings(NodeId from, Holdings answer) {
    catchUp.onAnswer(from, answer.view(), answer.isWhole());
    compare(from, answer.view(), answer.holdings());
  }

  /** Stores the answer to a pull. */
  public void onSupplies(NodeId from, Supplies answer) {
    Source source = sources.get(from);
    if (source == null || source.pulling.isEmpty()) {
      return;
    }
    catchUp.onAnswer(from, answer.view(), answer.isWhole());
    // The answer to the outline of a store that has failed since may leave out what that one had.
    if (answer.view() == 0
        || source.storeFailures != queue.failures()
        || answer.stamp() < peers.view().horizon().passed()) {
      giveUp(source);
      return;
    }
    source.answered = true;
    traffic.noteSupplies(answer.supplies());
    answer.supplies().forEach(supply -> outliner.onSupply(source, supply));
    int weight = answer.supplies().stream().mapToInt(supply -> supply.facts().weight()).sum();
    if (Supply.areFull(answer.supplies(), source.weight)) {
      // Any other shard that it has offered may lack as much, and its turn may be long in coming.
      source.backlog.addAll(source.wanted.keySet());
    }
    long view = peers.view().number();
    queue
        .repair()
        .change(
            weight,
            store -> merge(store, answer.supplies()),
            merged -> {
              traffic.countRepaired(merged.newBytes);
              merged(source, view, answer, merged.supplies);
            },
            () -> giveUp(source));
  }

  private static Merged merge(FactStore store, List<Supply> supplies) {
    var merged = new ArrayList<Supply>();
    int newBytes = 0;
    for (Supply supply : supplies) {
      merged.add(store.bounded(supply, DELETIONS_PER_SUPPLY));
      newBytes += store.merge(merged.getLast().facts());
    }
    return new Merged(merged, newBytes);
  }

  /** See {@link dev.troupe.state.State#isRepairing}. Thread-safe. */
  public boolean isRepairing() {
    return reach.hasJustHealed() ? pulling : pullingWhatWasMissed && reach.isConverging();
  }

  /** The shards in service that this node has yet to fetch from one whose answer was full. */
  public List<Integer> shardsLagging() {
    return sources.values().stream()
        .flatMap(source -> source.backlog.stream())
        .filter(shard -> peers.isHome(shard) && catchUp.isCaughtUp(shard))
        .distinct()
        .toList();
  }

  /** What was wanted from it is offered again when it is back. */
  public void onPeerDown(NodeId peer) {
    flowing.onPeerDown();
    active.remove(sources.remove(peer));
    startPulls();
  }

  private void compare(NodeId from, long theirView, List<Holding> holdings) {
    long view = peers.view().number();
    List<Holding> ours = holdings.stream().filter(held -> peers.isHome(held.shard())).toList();
    queue
        .repair()
        .run(
            1,
            store ->
                ours.stream()
                    .collect(
                        Collectors.partitioningBy(
                            held ->
                                held.hash() == 0
                                    || held.hash() == store.causalContext(held.shard()).hash())),
            isKnown -> {
              absorbed(from, theirView, view, isKnown.getOrDefault(true, List.of()));
              want(from, isKnown.getOrDefault(false, List.of()));
            },
            () -> catchUp.onCensusDone(from));
  }

  private void want(NodeId from, List<Holding> holdings) {
    if (!holdings.isEmpty() && peers.isInReach(from)) {
      Source source = sources.computeIfAbsent(from, _ -> new Source(from, nextFreeTurn()));
      holdings.forEach(holding -> source.wanted.put(holding.shard(), holding));
      source.hasJustReturned = reach.hasJustReturned(from);
      if (reach.hasJustHealed()) {
        holdings.forEach(holding -> source.missedInCut.add(holding.shard()));
      }
      startPulls();
    } else if (!sources.containsKey(from)) {
      catchUp.onCensusDone(from);
    }
  }

  /**
   * After a cut every node offers every shard, for the few writes that it made itself. A home or
   * another seat has what its whole side wrote, so it must not wait its turn behind them all. Last
   * come the shards that are catching up, and have had all that they need from that node.
   */
  private void choosePulls() {
    isChoiceDue = false;
    List<Source> idle = idleSources();
    idle.sort(Comparator.comparing(source -> !source.hasJustReturned));
    idle.forEach(this::takeFreeTurn);
    choose(idle, (peer, shard) -> isOfUse(peer, shard) && peers.isHome(peer.name(), shard));
    choose(idle, (peer, shard) -> isOfUse(peer, shard) && isSeat(peer, shard));
    choose(idle, this::isOfUse);
    choose(idle, (_, _) -> true);
    idle.stream().filter(source -> !source.pulling.isEmpty()).forEach(this::pull);
    pulling = !sources.isEmpty();
    pullingWhatWasMissed =
        sources.values().stream().anyMatch(source -> !source.missedInCut.isEmpty());
  }

  private boolean isOfUse(NodeId peer, int shard) {
    return catchUp.isCaughtUp(shard) || catchUp.awaits(peer, shard);
  }

  private boolean isSeat(NodeId peer, int shard) {
    return peers.view().group(shard).places().contains(peer.name());
  }

  /** After the steps that are waiting, which may bring a hundred more offers. */
  private void startPulls() {
    if (!isChoiceDue) {
      isChoiceDue = true;
      host.execute(this::choosePulls);
    }
  }

  /**
   * Those that have something to pull, and no pull under way. The ones with nothing are dropped.
   */
  private List<Source> idleSources() {
    var idle = new ArrayList<Source>();
    for (Source source : List.copyOf(sources.values())) {
      if (source.pulling.isEmpty()) {
        source.wanted.keySet().removeIf(shard -> !peers.isHome(shard));
        source.missedInCut.retainAll(source.wanted.keySet());
        source.backlog.retainAll(source.wanted.keySet());
        if (source.wanted.isEmpty()) {
          sources.remove(source.peer);
          catchUp.onCensusDone(source.peer);
        } else {
          idle.add(source);
        }
      }
    }
    return idle;
  }

  /** It may fetch what another pull is bringing, but no more than one answer holds. */
  private void takeFreeTurn(Source source) {
    if (host.nanoTime() - source.freeTurnAt > 0 && active.size() < MAX_PULLS_IN_SERVICE) {
      source.freeTurnAt = nextFreeTurn();
      source.wanted.values().stream().limit(SHARDS_PER_PULL).forEach(held -> add(source, held));
    }
  }

  private long nextFreeTurn() {
    return host.nanoTime() + BETWEEN_FREE_TURNS.toNanos();
  }

  /** Adds some eligible shards to the next pull from each of these nodes. */
  private void choose(List<Source> idle, BiPredicate<NodeId, Integer> eligible) {
    for (Source source : idle) {
      if (source.pulling.isEmpty() && active.size() >= MAX_PULLS_IN_SERVICE) {
        continue;
      }
      boolean mayFill =
          source.isFilling
              || active.stream().filter(other -> other.isFilling).count() < MAX_FILLING_PULLS;
      int most = source.pulling.size() + SHARDS_PER_PULL;
      for (Holding holding : source.wanted.values()) {
        if (source.pulling.size() < most
            && (mayFill || catchUp.isCaughtUp(holding.shard()))
            && eligible.test(source.peer, holding.shard())
            && !isBeingPulled(holding, source)) {
          add(source, holding);
        }
      }
    }
  }

  private void add(Source source, Holding holding) {
    if (source.pulling.isEmpty()) {
      active.add(source);
    }
    source.pulling.put(holding.shard(), holding);
    source.isFilling |= !catchUp.isCaughtUp(holding.shard());
  }

  private void pull(Source source) {
    // The oldest come first, since the answer may have room for only a few.
    List<Holding> shards =
        source.wanted.values().stream()
            .filter(holding -> source.pulling.containsKey(holding.shard()))
            .toList();
    source.storeFailures = queue.failures();
    int share = source.isFilling ? 0 : WEIGHT_UNDER_WAY / active.size();
    source.weight = Math.clamp(share, LEAST_WEIGHT_PER_PULL, StoreQueue.REPAIR_PER_TURN);
    // To the back, so that every node gets its turn.
    sources.remove(source.peer);
    sources.put(source.peer, source);
    queue
        .repair()
        .run(
            shards.size(),
            outliner.pull(source, shards),
            p -> send(source, p),
            () -> giveUp(source));
  }

  /** The homes on this side of a cut always differ a little too, but lack the same facts. */
  private boolean isBeingPulled(Holding holding, Source from) {
    for (Source other : active) {
      if ((other.hasJustReturned || !from.hasJustReturned) && other.holdsUp(holding)) {
        return true;
      }
    }
    return false;
  }

  private void send(Source source, Pull pull) {
    if (sources.get(source.peer) != source) {
      return;
    }
    traffic.send(source.peer, pull);
    long number = source.pulls;
    host.schedule(
        StateTiming.PULL,
        () -> {
          if (source.pulls == number && !source.answered && active.remove(source)) {
            startPulls();
          }
        });
  }

  private void merged(Source source, long view, Supplies answer, List<Supply> taken) {
    var complete = new ArrayList<Holding>();
    for (Supply supply : taken) {
      int shard = supply.facts().shard();
      source.wanted.remove(shard);
      // A request for a finer outline says nothing of how much is missing.
      if (supply.complete()) {
        source.backlog.remove(shard);
      } else if (supply.toOutline().length() == 0) {
        source.backlog.add(shard);
      }
      if (!supply.complete()) {
        // With all writers: the rows of one that was left out would come again and again.
        source.wanted.put(shard, new Holding(shard, supply.hash(), false));
      } else if (peers.isHome(shard)) {
        source.missedInCut.remove(shard);
        source.askedFor.remove(shard);
        complete.add(new Holding(shard, supply.hash(), answer.caughtUp().contains(shard)));
      }
    }
    absorbed(source.peer, answer.view(), view, complete);
    endPull(source);
  }

  private void giveUp(Source source) {
    source.wanted.clear();
    endPull(source);
  }

  private void endPull(Source source) {
    source.pulling.clear();
    source.pulls++;
    source.answered = false;
    source.isFilling = false;
    active.remove(source);
    // Its census may have been of too old a view, and under load it never runs out of offers.
    catchUp.onCensusDone(source.peer);
    startPulls();
  }

  /**
   * The holdings were on this node's disk, and it was their home, while its view was {@code view}.
   */
  private void absorbed(NodeId from, long theirView, long view, List<Holding> holdings) {
    holdings.forEach(holding -> catchUp.onAbsorbed(from, theirView, holding));
    List<Holding> covered = holdings.stream().filter(holding -> holding.hash() != 0).toList();
    if (!covered.isEmpty() && view == peers.view().number()) {
      traffic.send(from, new Covered(view, theirView, covered));
    }
  }
}
