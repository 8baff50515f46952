package dev.troupe.state.repair;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.StoreWitness;
import dev.troupe.cluster.view.Loss;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.Holding;
import dev.troupe.state.message.StateMessage.Census;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.replica.StoreQueue;
import dev.troupe.state.store.StoreStamp.Content;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node may answer reads of a shard, since an old disk looks like a current one.
 *
 * <p>It first absorbs what every member in reach holds of the shard. Among them must be a home that
 * has caught up, or else every seat of the group: any of those might have the only copy left. Only
 * an operator can excuse one. Only an answer given in the view that made this node a home, or a
 * later one, counts: after that view nobody lets go of a fact before this node has it.
 *
 * <p>That home may be this node's last start, if a {@link StoreWitness} proves that it has left
 * this very store.
 *
 * <p>If no home has caught up or has a whole store, acknowledged writes may be gone. The shard then
 * waits until the view records that {@link Loss}, and takes what a stale store had of it.
 *
 * <p>A founder has nothing to catch up on in the shards that the first view gave it. If it waited
 * all the same, one death in the cluster's first second would leave them to an operator.
 */
public final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final Duration BETWEEN_COMPLAINTS = Duration.ofSeconds(15);
  private static final Duration BETWEEN_SECOND_LOOKS = Duration.ofSeconds(3);
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(50);

  /** Streams take a moment to open after a start. */
  private static final Duration GRACE = Duration.ofSeconds(1);

  private static final class Progress {
    final long sinceView;
    final Set<NodeId> absorbed = new HashSet<>();
    boolean absorbedCaughtUpHome;
    final Set<String> absorbedWhole = new HashSet<>();
    boolean isSalvaged;

    /** Homes that had not caught up when they were absorbed, and are due to be asked again. */
    final Set<NodeId> askAgain = new HashSet<>();

    Progress(long sinceView) {
      this.sinceView = sinceView;
    }

    boolean awaits(NodeId peer) {
      return !absorbed.contains(peer) || askAgain.contains(peer);
    }
  }

  private final Host<?> host;
  private final StatePeers peers;
  private final RepairTraffic traffic;
  private final StoreQueue queue;
  private final Salvage salvage;
  private final OnDemandTimer nextRound;
  private final OnDemandTimer nextComplaint;
  private final OnDemandTimer nextSecondLook;
  private final BitSet caughtUp = new BitSet();
  private final Map<Integer, Progress> pending = new TreeMap<>();
  private final Set<NodeId> asked = new HashSet<>();
  private final Set<NodeId> withoutDisk = new HashSet<>();
  private final Set<NodeId> whole = new HashSet<>();
  private boolean open;
  private boolean hasInherited;
  private boolean founder;
  private boolean storeHasFailed;
  private long graceEnds;

  /** Caught up on nothing. */
  public CatchUp(
      Host<?> host, StatePeers peers, RepairTraffic traffic, StoreQueue queue, Salvage salvage) {
    this.host = host;
    this.peers = peers;
    this.traffic = traffic;
    this.queue = queue;
    this.salvage = salvage;
    nextRound = new OnDemandTimer(host, BETWEEN_ROUNDS, this::round);
    nextComplaint = new OnDemandTimer(host, BETWEEN_COMPLAINTS, this::complain);
    nextSecondLook = new OnDemandTimer(host, BETWEEN_SECOND_LOOKS, this::askHomesAgain);
  }

  /** Whether reads of a shard may be answered. */
  public boolean isCaughtUp(int shard) {
    return caughtUp.get(shard);
  }

  /** Whether this node answers reads of all its shards. */
  public boolean isDone() {
    return open && pending.isEmpty();
  }

  /** Whether it has copied all that the members in reach hold of its shards. */
  public boolean hasAllThereIs() {
    return open && pending.values().stream().allMatch(this::hasAllInReach);
  }

  /** The seats that cannot answer, and that may have the only current copy of a shard. */
  public List<String> awaited() {
    return pending.entrySet().stream()
        .filter(shard -> !shard.getValue().absorbedCaughtUpHome)
        .flatMap(shard -> missingSeats(shard.getKey(), shard.getValue()))
        .filter(seat -> !canAnswer(seat))
        .map(NodeId::name)
        .distinct()
        .sorted()
        .toList();
  }

  /** The store has been opened, or has failed. Either way, what was known no longer holds. */
  public void onStore(boolean isOpen) {
    storeHasFailed |= open || !isOpen;
    open = isOpen;
    caughtUp.clear();
    pending.clear();
    onView();
  }

  /** Starts on the shards that have come to this node, and lets go of those that have left. */
  public void onView() {
    founder |= peers.view().number() == 1;
    if (caughtUp.isEmpty() && pending.isEmpty()) {
      graceEnds = host.nanoTime() + GRACE.toNanos();
    }
    for (int shard = 0; open && shard < peers.view().groups().size(); shard++) {
      if (!peers.isHome(shard)) {
        caughtUp.clear(shard);
        pending.remove(shard);
      } else if (founder && !storeHasFailed && peers.view().group(shard).since() == 1) {
        caughtUp.set(shard);
      } else if (!caughtUp.get(shard)) {
        pending.putIfAbsent(shard, new Progress(peers.view().number()));
      }
    }
    inheritOnce();
    recordTrust();
    round();
  }

  private void inheritOnce() {
    if (open && peers.hasJoined() && !hasInherited) {
      hasInherited = true;
      StoreWitness.Trust last = queue.witness().inherited();
      pending.forEach(
          (shard, progress) ->
              progress.absorbedCaughtUpHome |=
                  last.shards().get(shard)
                      && peers.view().group(shard).placedIn() <= last.view()
                      && queue.content() == Content.WHOLE);
    }
  }

  private void recordTrust() {
    if (hasInherited) {
      queue.witness().record(new StoreWitness.Trust(peers.view().number(), caughtUp));
    }
  }

  private void onCaughtUp(int shard) {
    pending.remove(shard);
    caughtUp.set(shard);
    recordTrust();
  }

  /** Its question, if any, is lost. */
  public void onPeerDown(NodeId peer) {
    asked.remove(peer);
    withoutDisk.remove(peer);
    whole.remove(peer);
  }

  /** Whether a shard that is catching up has yet to absorb what a member holds of it. */
  boolean awaits(NodeId peer, int shard) {
    Progress progress = pending.get(shard);
    return progress != null && progress.awaits(peer);
  }

  /** A member's answer to the census has been dealt with, so it may be asked again. */
  void onCensusDone(NodeId peer) {
    asked.remove(peer);
  }

  /** A member has answered in a view, which is 0 if it could not use its disk. */
  void onAnswer(NodeId peer, long view, boolean isWhole) {
    if (isWhole) {
      whole.add(peer);
    } else {
      whole.remove(peer);
    }
    if (view == 0) {
      withoutDisk.add(peer);
    } else {
      withoutDisk.remove(peer);
    }
  }

  /** This node has synced all that a member held of a shard in a view. */
  void onAbsorbed(NodeId peer, long view, Holding holding) {
    Progress progress = pending.get(holding.shard());
    // A later view than this node's may record a loss, to which its stale store must contribute.
    boolean isEarly = queue.content() == Content.AFTER_STALE && view > peers.view().number();
    if (progress != null && view >= progress.sinceView && !isEarly) {
      progress.absorbed.add(peer);
      progress.askAgain.remove(peer);
      progress.absorbedCaughtUpHome |= holding.caughtUp();
      if (whole.contains(peer)) {
        progress.absorbedWhole.add(peer.name());
      }
      if (isEnough(holding.shard(), progress)) {
        onCaughtUp(holding.shard());
      }
    }
  }

  private void round() {
    for (int shard : List.copyOf(pending.keySet())) {
      Progress progress = requireNonNull(pending.get(shard));
      if (mustSalvage(shard, progress)) {
        salvage.copy(
            shard,
            () -> {
              progress.isSalvaged = true;
              round();
            });
      } else if (isEnough(shard, progress)) {
        onCaughtUp(shard);
      }
    }
    if (!pending.isEmpty()) {
      others().filter(peers::isInReach).filter(peer -> !asked.contains(peer)).forEach(this::ask);
      nextRound.set();
      nextComplaint.set();
      nextSecondLook.set();
    }
  }

  /** Another home may reach the seats that this node cannot, and so have caught up meanwhile. */
  private void askHomesAgain() {
    pending.forEach(
        (shard, progress) -> {
          if (hasAllInReach(progress)) {
            List<String> homes = peers.view().group(shard).homes();
            others().filter(peer -> homes.contains(peer.name())).forEach(progress.askAgain::add);
          }
        });
  }

  private void ask(NodeId peer) {
    List<Integer> shards =
        pending.entrySet().stream()
            .filter(shard -> shard.getValue().awaits(peer))
            .map(Map.Entry::getKey)
            .toList();
    if (!shards.isEmpty()) {
      asked.add(peer);
      traffic.send(peer, new Census(shards));
    }
  }

  private boolean isEnough(int shard, Progress progress) {
    return hasAllSources(shard, progress)
        && !mustSalvage(shard, progress)
        && (!lacksCurrentCopy(shard, progress) || isOnRecord(shard, progress));
  }

  private boolean hasAllSources(int shard, Progress progress) {
    return hasAllInReach(progress)
        && (progress.absorbedCaughtUpHome || missingSeats(shard, progress).findAny().isEmpty());
  }

  private boolean lacksCurrentCopy(int shard, Progress progress) {
    return queue.content() != Content.WHOLE
        && !progress.absorbedCaughtUpHome
        && peers.view().group(shard).homes().stream().noneMatch(progress.absorbedWhole::contains);
  }

  private boolean isOnRecord(int shard, Progress progress) {
    return peers.view().loss().isRecordedAfter(shard, progress.sinceView);
  }

  private boolean mustSalvage(int shard, Progress progress) {
    return queue.content() == Content.AFTER_STALE
        && !progress.isSalvaged
        && isOnRecord(shard, progress);
  }

  /** The shards that wait for their loss to be recorded. */
  List<Integer> lostShards() {
    return pending.entrySet().stream()
        .filter(
            it ->
                lacksCurrentCopy(it.getKey(), it.getValue())
                    && !isOnRecord(it.getKey(), it.getValue()))
        .filter(it -> hasAllSources(it.getKey(), it.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Once it has caught up on all its shards, an old store is whole again. */
  public void review() {
    if (isDone() && peers.hasJoined() && !peers.isRemoved()) {
      queue.restamp(Content.WHOLE);
      salvage.end();
    }
  }

  private Stream<NodeId> missingSeats(int shard, Progress progress) {
    View view = peers.view();
    return missing(progress)
        .filter(peer -> view.group(shard).places().contains(peer.name()))
        .filter(peer -> !view.declared().contains(peer.name()));
  }

  private void complain() {
    List<String> awaited = awaited();
    if (!awaited.isEmpty()) {
      LOG.warn(
          "{} shards cannot be read here, as their only current copy may be on {}. Bring those"
              + " nodes back, or declare them down if they are gone for good",
          pending.size(),
          awaited);
    }
  }

  private boolean hasAllInReach(Progress progress) {
    boolean inGrace = host.nanoTime() - graceEnds < 0;
    return missing(progress).noneMatch(peer -> inGrace || canAnswer(peer));
  }

  private boolean canAnswer(NodeId peer) {
    return peers.isInReach(peer) && !withoutDisk.contains(peer);
  }

  private Stream<NodeId> missing(Progress progress) {
    return others().filter(peer -> !progress.absorbed.contains(peer));
  }

  private Stream<NodeId> others() {
    return peers.view().members().values().stream()
        .map(Member::id)
        .filter(id -> !id.name().equals(peers.self().name()));
  }
}
