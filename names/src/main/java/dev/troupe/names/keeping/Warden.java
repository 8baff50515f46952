package dev.troupe.names.keeping;

import dev.troupe.cluster.view.View;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.lock.Grants;
import dev.troupe.names.lock.Replica;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Question.Purpose;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has the orphans of this node's shards started again, and goes on until none is left. Every seat
 * does this, each a little later than the one before, so it needs no leader and outlives any two.
 */
public final class Warden {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long PER_RANK = Duration.ofMillis(500).toNanos();
  private static final long BETWEEN_ROUNDS = Duration.ofSeconds(1).toNanos();

  /** Leases of one dead node lapse at all replicas within about this long. */
  private static final long SECOND_LOOK = Duration.ofMillis(100).toNanos();

  private final Site site;
  private final Keeper keeper;
  private final Replica replica;
  private final Auditor auditor;
  private long[] due = {};
  private boolean[] doubted = {};

  public Warden(Keeper keeper, Replica replica) {
    this.site = keeper.site;
    this.keeper = keeper;
    this.replica = replica;
    auditor = new Auditor(keeper, replica, shard -> plan(shard, 0));
  }

  public void onView(View view) {
    if (due.length == 0) {
      due = new long[view.groups().size()];
      doubted = new boolean[due.length];
      Arrays.fill(due, NEVER);
    }
    auditor.onView(view);
  }

  /** See {@link Replica.Listener#onLapse}. */
  public void onLapse(NodeId holder) {
    for (int shard = 0; shard < due.length; shard++) {
      plan(shard, rank(shard, holder) * PER_RANK);
    }
  }

  /** Whoever let the process go has usually asked another node to start it, so there is no rush. */
  public void onAbandoned(int shard) {
    if (due[shard] == NEVER) {
      plan(shard, BETWEEN_ROUNDS + rank(shard, null) * PER_RANK);
    }
  }

  public void tick() {
    long now = site.now();
    for (int shard = 0; shard < due.length; shard++) {
      if (due[shard] <= now) {
        due[shard] = NEVER;
        int inspected = shard;
        site.soon(() -> inspect(inspected));
      }
    }
    auditor.tick();
  }

  private void inspect(int shard) {
    Grants grants = replica.grants(shard);
    if (!site.view().group(shard).seats().contains(site.self().name())) {
      grants.forgetOrphans();
      return;
    }
    List<Grants.Orphans> found = grants.orphans();
    if (found.isEmpty()) {
      doubted[shard] = false;
      return;
    }
    plan(shard, BETWEEN_ROUNDS);
    for (Grants.Orphans orphans : found) {
      if (!orphans.doubtful() || keeper.calm.prevails()) {
        keeper.directory.lookUp(
            orphans.sample(), false, sighting -> onSample(shard, orphans, sighting));
      }
    }
  }

  /**
   * A replica that was paused or cut off sees every lease lapse, though the holders live. One name
   * is enough to tell that from a death, and saves a storm of claims.
   */
  private void onSample(int shard, Grants.Orphans orphans, Sighting sighting) {
    if (sighting instanceof Sighting.Vacant) {
      orphans.names().get().forEach(this::revive);
    } else if (!doubted[shard]) {
      doubted[shard] = true;
      plan(shard, SECOND_LOOK);
    }
  }

  private void revive(String name) {
    NodeId heir = keeper.market.heir(name);
    if (heir != null) {
      site.tellIfRoom(heir, new Question.Summon(name, Purpose.REVIVE));
    }
  }

  private void plan(int shard, long delay) {
    due[shard] = Math.min(due[shard], site.now() + delay);
  }

  /** How many seats come before this node's that seem able to act. */
  private int rank(int shard, @Nullable NodeId lost) {
    int rank = 0;
    for (String seat : site.view().group(shard).seats()) {
      NodeId node = site.reachable(seat);
      if (site.self().equals(node)) {
        break;
      }
      rank += node != null && !node.equals(lost) && keeper.holder.isResponsive(node) ? 1 : 0;
    }
    return rank;
  }
}
