package dev.troupe.names.keeping;

import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.lock.LockReplica;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.NamesQuestion.Purpose;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the kept processes that every replica has forgotten, as after a restart of the whole
 * cluster. When a shard's seats have changed or restarted, and every few minutes, its first seat
 * within reach compares the ledger with its grants, as soon as the cluster is calm.
 */
final class LedgerRecovery {
  private static final int AUDITS_AT_ONCE = 4;

  /** Time for living holders to claim their names from a new seat, and between failed audits. */
  private static final long PAUSE = Duration.ofSeconds(1).toNanos();

  /** A seat stands in for an earlier one only after the worst of a recovery is over. */
  private static final long TO_STAND_IN = Duration.ofSeconds(5).toNanos();

  /** For a process that was forgotten on the word of a ledger that was slow to converge. */
  private static final long BETWEEN_ROUTINES = Duration.ofMinutes(5).toNanos();

  private final NamesRpc rpc;
  private final EntityHost entityHost;
  private final LockReplica replica;
  private final IntConsumer onAudited;
  private final BitSet pending = new BitSet();
  private final BitSet audited = new BitSet();

  private long[] due = {};
  private @Nullable View last;
  private int running;
  private long nextRoutine;
  private int routineShard;

  LedgerRecovery(EntityHost entityHost, LockReplica replica, IntConsumer onAudited) {
    this.rpc = entityHost.rpc;
    this.entityHost = entityHost;
    this.replica = replica;
    this.onAudited = onAudited;
  }

  void onView(View view) {
    if (last == null) {
      due = new long[view.groups().size()];
    }
    for (int shard = 0; shard < due.length; shard++) {
      if (!view.group(shard).seats().contains(rpc.self().name())) {
        pending.clear(shard);

      } else if (last == null || !seated(last, shard).equals(seated(view, shard))) {
        pending.set(shard);
        due[shard] = Math.max(rpc.now(), replica.servesFrom()) + PAUSE;
      }
    }
    last = view;
  }

  void tick() {
    long now = rpc.now();
    if (last == null || !entityHost.calm.prevails()) {
      return;
    }
    if (now >= nextRoutine) {
      planRoutine(now);
    }
    int shard = pending.nextSetBit(0);
    for (; shard >= 0 && running < AUDITS_AT_ONCE; shard = pending.nextSetBit(shard + 1)) {
      if (due[shard] - now > TO_STAND_IN - PAUSE) {
        continue;
      }
      if (!isFirstWithinReach(shard)) {
        due[shard] = now + TO_STAND_IN;
      } else if (due[shard] <= now) {
        audit(shard);
      }
    }
  }

  /** Whether it has compared this shard with the ledger since the node started. */
  boolean hasAudited(int shard) {
    return audited.get(shard);
  }

  /** One shard at a time, so that the work is spread thin. */
  private void planRoutine(long now) {
    nextRoutine = now + BETWEEN_ROUTINES / due.length;
    routineShard = (routineShard + 1) % due.length;
    if (isFirstWithinReach(routineShard)) {
      pending.set(routineShard);
    }
  }

  private void audit(int shard) {
    pending.clear(shard);

    running++;
    entityHost.ledgerClient.list(shard, names -> onListed(shard, names));
  }

  private void onListed(int shard, Optional<List<String>> names) {
    running--;
    if (names.isPresent()) {
      names.get().forEach(name -> remember(shard, name));
      audited.set(shard);
      onAudited.accept(shard);
    } else {
      pending.set(shard);
      due[shard] = rpc.now() + PAUSE;
    }
    tick();
  }

  /** A name that is held only for its resource is no orphan, so its holder is told instead. */
  private void remember(int shard, String name) {
    NodeId holder = replica.grants(shard).remember(name);
    if (holder != null) {
      rpc.tellIfRoom(holder, new NamesQuestion.Summon(name, Purpose.REVIVE, false));
    }
  }

  private boolean isFirstWithinReach(int shard) {
    for (String seat : rpc.view().group(shard).seats()) {
      if (rpc.reachable(seat) != null) {
        return seat.equals(rpc.self().name());
      }
    }
    return false;
  }

  private static List<@Nullable Member> seated(View view, int shard) {
    return view.group(shard).seats().stream().<@Nullable Member>map(view.members()::get).toList();
  }
}
