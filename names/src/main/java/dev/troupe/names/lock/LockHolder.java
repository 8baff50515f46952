package dev.troupe.names.lock;

import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.names.wire.Signature;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The side of a node that claims names and holds them. */
public final class LockHolder {
  /** How often {@link #tickLeases} and {@link #tick} must run. */
  public static final Duration TICK = Duration.ofMillis(50);

  /** For how many nanoseconds, by any clock, the grants of a valid hold are sure to stay. */
  public static final long GRANTS_OUTLAST_HOLDS =
      (LeaseTerms.BRIEF_AT_REPLICA - LeaseTerms.BRIEF_AT_HOLDER) * 4 / 5;

  /** For how long the replicas reserve a name that has been {@linkplain #handOver handed over}. */
  public static final Duration RESERVATION = Duration.ofNanos(LeaseTerms.AT_REPLICA);

  private static final long LATE_TICK = LeaseTerms.UNRESPONSIVE / 2;

  private final NamesRpc rpc;
  private final Leases leases;
  private final ShardTasks shardTasks;
  private final Map<Integer, ShardHolds> shards = new LinkedHashMap<>();

  /** Those that have been won or released since the last tick are still here. */
  private final List<Hold> undecided = new ArrayList<>();

  /** By shard, as far as they have been asked for since the last tick or change. */
  private @Nullable ReachableReplicas[] replicas = {};

  private boolean reseatDue;
  private int unreportedLosses;
  private long tickedAt;
  private int lateTicks;
  private volatile long allValidUntil;

  public LockHolder(NamesRpc rpc) {
    this.rpc = rpc;
    tickedAt = rpc.now();
    shardTasks = new ShardTasks(rpc);
    leases = new Leases(rpc, this::reseatSoon);
  }

  /**
   * Claims the owner's name, of which this node must have no other hold.
   *
   * @return null if a majority is out of reach or this node is starved. Nothing was sent then
   */
  public @Nullable Hold claim(Hold.Owner owner) {
    if (!rpc.hasView() || !canClaim()) {
      return null;
    }
    ShardHolds shard = shards.computeIfAbsent(rpc.view().shardOf(owner.name()), this::newShard);
    if (!shard.hasMajorityWithout(List.of(), rpc.now())) {
      return null;
    }
    var hold = new Hold(owner, shard);
    undecided.add(hold);
    shard.add(hold);
    return hold;
  }

  /**
   * Tells the replicas that a hold has become {@linkplain Hold.Owner#isProven proven}, or
   * {@linkplain Hold.Owner#isRevived revived}.
   */
  public void affirm(Hold hold) {
    hold.shard.affirm(hold, 0);
  }

  /** Keeps a hold, and tells whether a majority has forgotten that its process should run. */
  public void disaffirm(Hold hold, Consumer<Boolean> then) {
    hold.shard.disaffirm(hold, then);
  }

  /** Gives up a hold, under which nothing may act any more. */
  public void release(Hold hold, Parting parting) {
    hold.shard.release(hold, parting);
  }

  /**
   * Gives up a hold that was won, and has the replicas reserve the name for {@code nextOwner} for
   * one lease. {@code then} hears whether a majority has done so. A claim that the next owner made
   * earlier could be refused, and would undo the reservation when it is withdrawn.
   */
  public void handOver(Hold hold, NodeId nextOwner, Consumer<Boolean> then) {
    hold.shard.handOver(hold, nextOwner, then);
  }

  /** Gives up a hold, and tells whether a majority has forgotten the name. */
  public void forget(Hold hold, Consumer<Boolean> then) {
    hold.shard.forget(hold, then);
  }

  /**
   * Whether a hold that was won, and whose loss has not been reported, is valid now. Thread-safe,
   * and in calm times it reads nothing that belongs to the hold.
   */
  public boolean isValid(Hold hold) {
    long now = rpc.now();
    return now < allValidUntil || hold.isValid(now);
  }

  /** Whether every hold is valid, but for those whose loss has been reported. Thread-safe. */
  public boolean areAllValid() {
    return rpc.now() < allValidUntil;
  }

  /**
   * Whether every seat has granted the hold, but for those that have been silent for a whole lease.
   * A lease may still be opening.
   */
  public boolean isGrantedByAllInReach(Hold hold) {
    for (String voter : hold.shard.group().seats()) {
      NodeId node = rpc.reachable(voter);
      if (node != null && leases.mayStillAnswer(node) && !hold.backing.hasGrantOf(node)) {
        return false;
      }
    }
    return true;
  }

  /** Whether there is a stream to the node, and no sign that it has gone silent. */
  public boolean isResponsive(NodeId node) {
    return leases.isResponsive(node);
  }

  /** A shard's seats, as they were a tick ago at most. */
  public ReachableReplicas replicasOf(int shard) {
    ReachableReplicas known = replicas[shard];
    if (known == null) {
      known = new ReachableReplicas(rpc, shard, leases::isResponsive);
      replicas[shard] = known;
    }
    return known;
  }

  /**
   * False while this node is starved, so that tick after tick is late. It would take many seconds
   * over a claim and a start, and keep the name from the others meanwhile. They cannot tell, since
   * they still hear from it.
   */
  public boolean canClaim() {
    return lateTicks < 2;
  }

  public void onRenewed(NodeId from, NamesMessage.Renewed renewed) {
    leases.onRenewed(from, renewed);
  }

  public void onExpired(NodeId from, NamesMessage.Expired expired) {
    leases.onExpired(from, expired);
  }

  public void onView() {
    replicas = new ReachableReplicas[rpc.view().groups().size()];
    leases.onView();
    reseat();
  }

  public void onPeerUp() {
    Arrays.fill(replicas, null);
    reseatSoon();
  }

  public void onPeerDown(NodeId peer) {
    Arrays.fill(replicas, null);
    leases.onPeerDown(peer);
  }

  /** Renews the leases and counts them. It is brief, and nothing may delay it. */
  public void tickLeases() {
    long now = rpc.now();
    lateTicks = now - tickedAt > LATE_TICK ? lateTicks + 1 : 0;
    tickedAt = now;
    leases.tick(now);
    Arrays.fill(replicas, null);
    if (!leases.takeNews() && now < allValidUntil) {
      return;
    }
    long validUntil = Long.MAX_VALUE;
    for (ShardHolds shard : shards.values()) {
      validUntil = Math.min(validUntil, shard.recount(now));
      List<Hold> lost = shard.takeLost(now);
      if (!lost.isEmpty()) {
        unreportedLosses++;
        rpc.soon(() -> report(lost));
      }
    }
    allValidUntil = unreportedLosses == 0 ? validUntil : 0;
  }

  public void tick() {
    long now = rpc.now();
    undecided.removeIf(hold -> hold.claimVotes == null || hold.isReleased());
    List.copyOf(undecided).forEach(hold -> review(hold, now));
  }

  /** To end half of a node's processes in one step would cost the other half their leases. */
  private void report(List<Hold> lost) {
    for (Hold hold : lost) {
      if (!hold.isReleased()) {
        hold.owner.onLost();
      }
    }
    unreportedLosses--;
  }

  private ShardHolds newShard(int number) {
    var shard = new ShardHolds(rpc, shardTasks, number, this::review);
    shard.reseat(leases);
    return shard;
  }

  private void review(Hold hold, long now) {
    if (hold.isReleased()) {
      return;
    }
    ClaimVotes claimVotes = hold.claimVotes;
    if (claimVotes == null) {
      boundValidityBy(hold);
    } else if (!canClaim() || !hold.shard.hasMajorityWithout(claimVotes.refusals, now)) {
      hold.owner.onRefused();
    } else if (hold.isValid(now) && hasHeardEnough(hold, claimVotes, now)) {
      hold.claimVotes = null;
      boundValidityBy(hold);
      ReplicaSet replicaSet = hold.shard.replicaSet();
      Memory memory = claimVotes.memory(replicaSet);
      Signature previous = claimVotes.previous(hold, now);
      hold.handedOver = previous != null && rpc.self().equals(previous.nextOwner());
      hold.owner.onWon(memory, previous == null ? null : previous.holder());
      hold.shard.sign(hold);
      if (memory == Memory.SURE) {
        hold.shard.affirm(hold, claimVotes.sure(replicaSet));
      }
    }
  }

  private boolean hasHeardEnough(Hold hold, ClaimVotes claimVotes, long now) {
    boolean lacksWitnesses =
        claimVotes.lacksSignatures(hold, now) || claimVotes.lacksMemory(hold.shard.replicaSet());
    boolean complete =
        lacksWitnesses
            ? isGrantedByAllInReach(hold)
            : hold.shard.isGrantedByAllThatAnswer(hold, now);
    return complete
        || (claimVotes.hasWaitedEnough(lacksWitnesses, now) && !hold.owner.awaitsAllSeats(now));
  }

  private void boundValidityBy(Hold hold) {
    if (hold.backing.until() < allValidUntil) {
      allValidUntil = hold.backing.until();
    }
  }

  private void reseatSoon() {
    if (!reseatDue) {
      reseatDue = true;
      rpc.soon(this::reseat);
    }
  }

  private void reseat() {
    reseatDue = false;
    shards.values().forEach(shard -> shard.reseat(leases));
  }
}
