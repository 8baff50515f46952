package dev.troupe.names.keeping;

import dev.troupe.cluster.view.View;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.lock.Grants;
import dev.troupe.names.lock.LockReplica;
import dev.troupe.names.lock.ReachableReplicas;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.NamesQuestion.Purpose;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Has the orphans of this node's shards started again, and goes on until none is left. Every seat
 * does this, each a little later than the one before, so it needs no leader and outlives any two.
 *
 * <p>The first seat does not wait for a silent node's lease to run out. It lists that node's names
 * beforehand, and sends each {@link NextOwner} its share.
 */
public final class Failover {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long PER_RANK = Duration.ofMillis(500).toNanos();
  private static final long BETWEEN_ROUNDS = Duration.ofSeconds(1).toNanos();

  /** Leases of one dead node lapse at all replicas within about this long. */
  private static final long SECOND_LOOK = Duration.ofMillis(100).toNanos();

  /**
   * Only the first word of the first seat is urgent. The rest is mostly repetition, and at full
   * speed it would keep a slow next owner from ever getting to its claims.
   */
  private static final long PER_REMINDER = Duration.ofSeconds(1).toNanos() / 2000;

  /** A process that has its name again may need this long to load what it had. */
  private static final long TO_RESUME = Duration.ofSeconds(3).toNanos();

  private final NamesRpc rpc;
  private final EntityHost entityHost;
  private final LockReplica replica;
  private final LedgerRecovery ledgerRecovery;
  private long[] due = {};
  private boolean[] doubted = {};

  /** For each shard in which this seat is first, the orphans that it has had started at once. */
  private final Map<Integer, Set<Object>> announced = new HashMap<>();

  /** For each holder that has been silent, the shards whose next owners were told in advance. */
  private final Map<NodeId, BitSet> bequeathed = new HashMap<>();

  /** The shards whose first seat this node had when it started, until they have no orphan. */
  private final BitSet unrevived = new BitSet();

  /** The shards that had orphans when they were last inspected, and those that had before too. */
  private final BitSet orphaned = new BitSet();

  private final BitSet stillOrphaned = new BitSet();

  private volatile long revivedAt = NEVER;
  private boolean hasRevived;
  private long nextReminder;

  public Failover(EntityHost entityHost, LockReplica replica) {
    this.rpc = entityHost.rpc;
    this.entityHost = entityHost;
    this.replica = replica;
    ledgerRecovery = new LedgerRecovery(entityHost, replica, shard -> planUrgently(shard, 0));
  }

  public void onView(View view) {
    if (due.length == 0) {
      due = new long[view.groups().size()];
      doubted = new boolean[due.length];
      Arrays.fill(due, NEVER);
      unrevived.set(0, due.length);
    }
    for (int shard = 0; shard < due.length; shard++) {
      if (view.group(shard).seats().indexOf(rpc.self().name()) != 0) {
        unrevived.clear(shard);
      }
    }
    ledgerRecovery.onView(view);
  }

  /** See {@link dev.troupe.names.resource.Resources#isReviving}. Any thread may ask. */
  public boolean isReviving() {
    return rpc.now() < revivedAt || entityHost.slowStarts.areAny();
  }

  /** See {@link LockReplica.Listener#onSilence}. */
  public void onSilence(LockReplica.Silence silence) {
    var done = new BitSet();
    bequeathed.put(silence.holder(), done);
    for (int number = 0; number < due.length; number++) {
      int shard = number;
      rpc.soon(false, () -> done.set(shard, bequeath(shard, silence)));
    }
  }

  /** See {@link LockReplica.Listener#onLapse}. */
  public void onLapse(NodeId holder) {
    BitSet done = bequeathed.remove(holder);
    for (int shard = 0; shard < due.length; shard++) {
      int rank = rank(shard, holder);
      if (rank == 0) {
        planUrgently(shard, done != null && done.get(shard) ? PER_RANK : 0);
      } else {
        plan(shard, rank * PER_RANK);
      }
    }
  }

  /** Whoever let the process go has usually asked another node to start it, so there is no rush. */
  public void onAbandoned(int shard) {
    if (due[shard] == NEVER) {
      plan(shard, BETWEEN_ROUNDS + rank(shard, null) * PER_RANK);
    }
  }

  public void tick() {
    long now = rpc.now();
    for (int shard = 0; shard < due.length; shard++) {
      if (due[shard] <= now) {
        due[shard] = NEVER;
        int inspected = shard;
        rpc.soon(false, () -> inspect(inspected));
      }
    }
    ledgerRecovery.tick();
    if (!stillOrphaned.isEmpty()) {
      entityHost.slowStarts.onLate();
    }
    if (revivedAt == NEVER && due.length > 0 && unrevived.isEmpty()) {
      revivedAt = now + (hasRevived ? TO_RESUME : 0);
    }
  }

  /** A node that was paused or is cut off finds all others silent, and must not act on that. */
  private boolean bequeath(int shard, LockReplica.Silence silence) {
    ReachableReplicas replicas = entityHost.holder.replicasOf(shard);
    if (replicas.own() == 0
        || !replicas.haveResponsiveMajority()
        || rank(shard, silence.holder()) > 0) {
      return false;
    }
    NodeId holder = silence.holder();
    tellNextOwners(
        holder, silence.kept().apply(shard), revive -> new NamesQuestion.Bequest(holder, revive));
    return true;
  }

  private void tellNextOwners(
      @Nullable NodeId holder,
      List<String> names,
      Function<NamesQuestion.Revive, NamesQuestion> question) {
    Map<NodeId, List<String>> shares = new LinkedHashMap<>();
    for (String name : names) {
      if (entityHost.hostSelector.nextOwnerBut(holder, name) instanceof NodeId nextOwner) {
        shares.computeIfAbsent(nextOwner, _ -> new ArrayList<>()).add(name);
      }
    }
    shares.forEach(
        (nextOwner, share) ->
            share.stream()
                .gather(Gatherers.windowFixed(NamesQuestion.MOST_NAMES))
                .forEach(
                    some ->
                        rpc.tellIfRoom(
                            nextOwner,
                            question.apply(new NamesQuestion.Revive(List.copyOf(some))))));
  }

  private void inspect(int shard) {
    Grants grants = replica.grants(shard);
    if (!rpc.view().group(shard).seats().contains(rpc.self().name())) {
      grants.forgetOrphans();
      noteOrphans(shard, false);
      return;
    }
    List<Grants.Orphans> found = grants.orphans();
    noteOrphans(shard, !found.isEmpty());
    if (found.isEmpty()) {
      doubted[shard] = false;
      announced.remove(shard);
      if (ledgerRecovery.hasAudited(shard)) {
        unrevived.clear(shard);
      }
      return;
    }
    hasRevived |= unrevived.get(shard);
    plan(shard, BETWEEN_ROUNDS);

    for (Grants.Orphans orphans : found) {
      if (!orphans.doubtful() || entityHost.calm.prevails()) {
        entityHost.directory.lookUp(
            orphans.sample(), false, lookupResult -> onSample(shard, orphans, lookupResult));
      }
    }
  }

  /** A name that is moving is an orphan for a moment, so one look proves nothing. */
  private void noteOrphans(int shard, boolean areAny) {
    stillOrphaned.set(shard, areAny && orphaned.get(shard));
    orphaned.set(shard, areAny);
  }

  /**
   * A replica that was paused or cut off sees every lease lapse, though the holders live. One name
   * is enough to tell that from a death, and saves a storm of claims.
   */
  private void onSample(int shard, Grants.Orphans orphans, LookupResult lookupResult) {
    if (lookupResult instanceof LookupResult.Vacant) {
      if (announced.get(shard) instanceof Set<Object> earlier && earlier.add(orphans.origin())) {
        tellNextOwners(null, orphans.names().get(), revive -> revive);
      } else {
        remindOf(shard, orphans);
      }
    } else if (!doubted[shard]) {
      doubted[shard] = true;
      plan(shard, SECOND_LOOK);
    }
  }

  private void remindOf(int shard, Grants.Orphans orphans) {
    long now = rpc.now();
    if (nextReminder < now + BETWEEN_ROUNDS) {
      List<String> names = orphans.names().get();
      nextReminder = Math.max(nextReminder, now) + names.size() * PER_REMINDER;
      names.forEach(this::revive);
    } else { // At a new moment, or the same shards would always come first.
      due[shard] = now + rpc.random().nextLong(BETWEEN_ROUNDS, 2 * BETWEEN_ROUNDS);
    }
  }

  private void revive(String name) {
    NodeId nextOwner = entityHost.hostSelector.nextOwner(name);
    if (nextOwner != null) {
      rpc.tellIfRoom(nextOwner, new NamesQuestion.Summon(name, Purpose.REVIVE, false));
    }
  }

  private void planUrgently(int shard, long delay) {
    announced.put(shard, new HashSet<>());
    doubted[shard] = false;
    plan(shard, delay);
  }

  private void plan(int shard, long delay) {
    due[shard] = Math.min(due[shard], rpc.now() + delay);
  }

  /** How many seats come before this node's that seem able to act. */
  private int rank(int shard, @Nullable NodeId lost) {
    int rank = 0;
    for (String seat : rpc.view().group(shard).seats()) {
      NodeId node = rpc.reachable(seat);
      if (rpc.self().equals(node)) {
        break;
      }
      rank += node != null && !node.equals(lost) && entityHost.holder.isResponsive(node) ? 1 : 0;
    }
    return rank;
  }
}
