package dev.troupe.tidewire.lease;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.lease.LeaseMessage.Due;
import dev.troupe.tidewire.lease.LeaseMessage.Grant;
import dev.troupe.tidewire.lease.LeaseMessage.Renew;
import dev.troupe.tidewire.stays.Revision;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks every node in reach for grants, and holds the {@link Lease} of each shard most of whose
 * seats have granted.
 *
 * <p>Invariant: a lease that has run out goes on covering old copies only if most of its seats have
 * passed on every revision since then.
 */
final class Lessee {
  private static final long BETWEEN_RENEWALS = Duration.ofMillis(500).toNanos();

  /** With a node that has yet to answer, since its chat may only be starting. */
  private static final long BETWEEN_GREETINGS = Duration.ofMillis(100).toNanos();

  /** The grants of one round share a count. */
  private static final Duration BEFORE_A_COUNT = Duration.ofMillis(10);

  /** What one run of a grantor has said. */
  private static final class Source {
    final Pid<LeaseMessage> pid;

    /** It has passed on every revision since then. */
    long wholeSince;

    long heard;
    long until;

    Source(Pid<LeaseMessage> pid, long now) {
      this.pid = pid;
      wholeSince = now;
      until = now;
    }
  }

  private final Context<LeaseMessage> self;
  private final Leases leases;

  /** By the node's name. */
  private final Map<String, Source> sources = new HashMap<>();

  private long renewedAt;
  private long greetedAt;
  private boolean isCountDue;

  Lessee(Context<LeaseMessage> self, Leases leases) {
    this.self = self;
    this.leases = leases;
    renewedAt = leases.nanoTime() - BETWEEN_RENEWALS;
    greetedAt = renewedAt;
  }

  void renewWith(List<Member> nodes) {
    long now = leases.nanoTime();
    boolean renews = now - renewedAt >= BETWEEN_RENEWALS;
    boolean greets = now - greetedAt >= BETWEEN_GREETINGS;
    renewedAt = renews ? now : renewedAt;
    greetedAt = greets ? now : greetedAt;
    for (Member node : nodes) {
      Source source = sources.get(node.name());
      if (source == null || !source.pid.node().equals(node.id())) {
        if (greets) {
          leases.greet(node.name(), new Renew(self.pid(), now, null, 0));
        }
      } else if (renews || (greets && now - source.until >= 0)) {
        source.pid.send(new Renew(self.pid(), now, source.pid, source.heard));
      }
    }
  }

  void onGrant(Grant grant) {
    long now = leases.nanoTime();
    Source source = sources.get(grant.grantor().node().name());
    if (source == null || !source.pid.equals(grant.grantor())) {
      source = new Source(grant.grantor(), now);
      sources.put(grant.grantor().node().name(), source);
      leases.onMet(grant.grantor());
    } else if (grant.after() > source.heard) {
      source.wholeSince = now;
    }
    long number = grant.after();
    for (Revision revision : grant.revisions()) {
      if (++number > source.heard) {
        leases.onHeard(revision);
      }
    }
    source.heard = Math.max(source.heard, number);
    if (!grant.revisions().isEmpty()) {
      source.pid.send(new LeaseMessage.Noted(self.pid(), source.heard));
    }
    // In a later view than this node's, the seats may be others.
    if (!grant.isPart()
        && grant.view() <= leases.viewNumber()
        && grant.askedAt() + Lease.TERM - source.until > 0) {
      source.until = grant.askedAt() + Lease.TERM;
      if (!isCountDue) {
        isCountDue = true;
        self.sendAfter(BEFORE_A_COUNT, Due.COUNT);
      }
    }
  }

  void count(View view) {
    isCountDue = false;
    sources.keySet().retainAll(view.members().keySet());
    long now = leases.nanoTime();
    long shortest = Lease.TERM;
    List<Lease> all = leases.all(view);
    for (int shard = 0; shard < all.size(); shard++) {
      extend(all.get(shard), view.group(shard), now);
      shortest = Math.min(shortest, all.get(shard).until() - now);
    }
    leases.holdAllUntil(now + shortest);
  }

  private void extend(Lease lease, Group group, long now) {
    var left = new long[group.seats().size()];
    int granted = 0;
    int whole = 0;
    for (String seat : group.seats()) {
      if (sources.get(seat) instanceof Source source && source.until - now > 0) {
        left[granted++] = source.until - now;
        whole += lease.until() - source.wholeSince > 0 ? 1 : 0;
      }
    }
    if (granted >= group.majority()) {
      if (whole < group.majority()) {
        leases.beginAnew(lease, now);
      }
      Arrays.sort(left);
      lease.holdUntil(now + left[left.length - group.majority()]);
    }
  }

  void release(View view) {
    long now = leases.nanoTime();
    leases.holdAllUntil(now);
    leases.all(view).forEach(lease -> lease.holdUntil(now));
    sources.values().forEach(source -> source.pid.send(new LeaseMessage.Release(self.pid())));
  }
}
