package dev.troupe.names.lock;

import dev.troupe.names.site.Site;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.names.wire.Question.Parting;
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
public final class Holder {
  /** How often {@link #tickLeases} and {@link #tick} must run. */
  public static final Duration TICK = Duration.ofMillis(50);

  /** For how many nanoseconds, by any clock, the grants of a valid hold are sure to stay. */
  public static final long GRANTS_OUTLAST_HOLDS = (Terms.AT_REPLICA - Terms.AT_HOLDER) * 4 / 5;

  /** For how long the replicas reserve a name that has been {@linkplain #handOver handed over}. */
  public static final Duration RESERVATION = Duration.ofNanos(Terms.AT_REPLICA);

  private static final long LATE_TICK = Terms.UNRESPONSIVE / 2;

  private final Site site;
  private final Leases leases;
  private final Chores chores;
  private final Map<Integer, Shard> shards = new LinkedHashMap<>();

  /** Those that have been won or released since the last tick are still here. */
  private final List<Hold> undecided = new ArrayList<>();

  /** By shard, as far as they have been asked for since the last tick or change. */
  private @Nullable Replicas[] replicas = {};

  private boolean reseatDue;
  private int unreportedLosses;
  private long tickedAt;
  private int lateTicks;
  private volatile long allValidUntil;

  public Holder(Site site) {
    this.site = site;
    tickedAt = site.now();
    chores = new Chores(site);
    leases = new Leases(site, this::reseatSoon);
  }

  /**
   * Claims the owner's name, of which this node must have no other hold.
   *
   * @return null if a majority is out of reach or this node is starved. Nothing was sent then
   */
  public @Nullable Hold claim(Hold.Owner owner) {
    if (!site.hasView() || !canClaim()) {
      return null;
    }
    Shard shard = shards.computeIfAbsent(site.view().shardOf(owner.name()), this::newShard);
    if (!shard.hasMajorityWithout(List.of(), site.now())) {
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
   * Gives up a hold that was won, and has the replicas reserve the name for {@code heir} for one
   * lease. {@code then} hears whether a majority has done so. A claim that the heir made earlier
   * could be refused, and would undo the reservation when it is withdrawn.
   */
  public void handOver(Hold hold, NodeId heir, Consumer<Boolean> then) {
    hold.shard.handOver(hold, heir, then);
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
    long now = site.now();
    return now < allValidUntil || hold.isValid(now);
  }

  /**
   * Whether every seat has granted the hold, but for those that have been silent for a whole lease.
   * A lease may still be opening.
   */
  public boolean isGrantedByAllInReach(Hold hold) {
    for (String voter : hold.shard.group().seats()) {
      NodeId node = site.reachable(voter);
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
  public Replicas replicasOf(int shard) {
    Replicas known = replicas[shard];
    if (known == null) {
      known = new Replicas(site, shard, leases::isResponsive);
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
    replicas = new Replicas[site.view().groups().size()];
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
    long now = site.now();
    lateTicks = now - tickedAt > LATE_TICK ? lateTicks + 1 : 0;
    tickedAt = now;
    leases.tick(now);
    Arrays.fill(replicas, null);
    if (!leases.takeNews() && now < allValidUntil) {
      return;
    }
    long validUntil = Long.MAX_VALUE;
    for (Shard shard : shards.values()) {
      validUntil = Math.min(validUntil, shard.recount(now));
      List<Hold> lost = shard.takeLost(now);
      if (!lost.isEmpty()) {
        unreportedLosses++;
        site.soon(() -> report(lost));
      }
    }
    allValidUntil = unreportedLosses == 0 ? validUntil : 0;
  }

  public void tick() {
    long now = site.now();
    undecided.removeIf(hold -> hold.ballot == null || hold.isReleased());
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

  private Shard newShard(int number) {
    var shard = new Shard(site, chores, number, this::review);
    shard.reseat(leases);
    return shard;
  }

  private void review(Hold hold, long now) {
    if (hold.isReleased()) {
      return;
    }
    Ballot ballot = hold.ballot;
    if (ballot == null) {
      boundValidityBy(hold);
    } else if (!canClaim() || !hold.shard.hasMajorityWithout(ballot.refusals, now)) {
      hold.owner.onRefused();
    } else if (hold.isValid(now) && hasHeardEnough(hold, ballot, now)) {
      hold.ballot = null;
      boundValidityBy(hold);
      Bench bench = hold.shard.bench();
      Memory memory = ballot.memory(bench);
      Signature previous = ballot.previous(hold, now);
      hold.handedOver = previous != null && site.self().equals(previous.heir());
      hold.owner.onWon(memory, previous == null ? null : previous.holder());
      hold.shard.sign(hold);
      if (memory == Memory.SURE) {
        hold.shard.affirm(hold, ballot.sure(bench));
      }
    }
  }

  private boolean hasHeardEnough(Hold hold, Ballot ballot, long now) {
    boolean lacksWitnesses =
        ballot.lacksSignatures(hold, now) || ballot.lacksMemory(hold.shard.bench());
    boolean complete =
        lacksWitnesses
            ? isGrantedByAllInReach(hold)
            : hold.shard.isGrantedByAllThatAnswer(hold, now);
    return complete || ballot.hasWaitedEnough(lacksWitnesses, now);
  }

  private void boundValidityBy(Hold hold) {
    if (hold.backing.until() < allValidUntil) {
      allValidUntil = hold.backing.until();
    }
  }

  private void reseatSoon() {
    if (!reseatDue) {
      reseatDue = true;
      site.soon(this::reseat);
    }
  }

  private void reseat() {
    reseatDue = false;
    shards.values().forEach(shard -> shard.reseat(leases));
  }
}
