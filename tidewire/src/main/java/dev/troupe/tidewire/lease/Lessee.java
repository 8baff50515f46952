package dev.troupe.tidewire.lease;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.lease.Interest.Kind;
import dev.troupe.tidewire.lease.LeaseMessage.Due;
import dev.troupe.tidewire.lease.LeaseMessage.Grant;
import dev.troupe.tidewire.lease.LeaseMessage.Renew;
import dev.troupe.tidewire.stays.Revision;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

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

  /** A crowd waits for that count, or each grant would have most shards reviewed. */
  private static final int MOST_REVIEWED_AT_ONCE = 64;

  /** New users are named at once, but then each request buys so much time for the next to fill. */
  private static final long PAUSE_A_REQUEST = Duration.ofMillis(1).toNanos();

  private static final long LONGEST_PAUSE = Duration.ofMillis(20).toNanos();

  /** What one run of a grantor has said. */
  private static final class Source {
    final Pid<LeaseMessage> pid;
    Interest interest;

    /** It has passed on every revision of a held user since then. */
    long wholeSince;

    long heard;
    long position;
    long until;

    /** Whether somebody waits for it to hear of a user. */
    boolean lacksAUser;

    Source(Pid<LeaseMessage> pid, Interest interest, long now) {
      this.pid = pid;
      this.interest = interest;
      wholeSince = now;
      until = now;
    }
  }

  private final Context<LeaseMessage> self;
  private final Leases leases;

  /** By the node's name. */
  private final Map<String, Source> sources = new TreeMap<>();

  private final Keys held;
  private final Holdings holdings;

  /** Each source has been told of the shards in which it has a seat here. */
  private List<Group> groups = List.of();

  private long series;
  private long askedAt;
  private long renewedAt;
  private long greetedAt;
  private long nextNamingAt;
  private boolean isNamingDue;
  private boolean isReviewDue;
  private boolean isCountDue;

  Lessee(Context<LeaseMessage> self, Leases leases, Keys held, Holdings holdings) {
    this.held = held;
    this.holdings = holdings;
    this.self = self;
    this.leases = leases;
    askedAt = leases.nanoTime();
    nextNamingAt = askedAt;
    renewedAt = askedAt - BETWEEN_RENEWALS;
    greetedAt = renewedAt;
  }

  void renewWith(View view, List<Member> nodes) {
    takeHoldings(view);
    long now = leases.nanoTime();
    boolean renews = now - renewedAt >= BETWEEN_RENEWALS;
    boolean greets = now - greetedAt >= BETWEEN_GREETINGS;
    renewedAt = renews ? now : renewedAt;
    greetedAt = greets ? now : greetedAt;
    long date = nextDate();
    for (Member node : nodes) {
      Source source = sources.get(node.name());
      if (source == null || !source.pid.node().equals(node.id())) {
        if (greets) {
          var edits = new Interest(++series).toSend(date);
          leases.greet(node.name(), new Renew(self.pid(), date, null, 0, edits));
        }
      } else if (renews && now - source.until >= 0) {
        leases.greet(node.name(), request(source, date));
      } else if (renews || (greets && now - source.until >= 0) || isDue(source)) {
        renew(source, date);
      }
    }
  }

  /** A user has come. */
  void onHolding(View view) {
    if (!isNamingDue) {
      name(view);
    }
  }

  /** Renews early with the seats of the users that have come. */
  void name(View view) {
    long now = leases.nanoTime();
    isNamingDue = false;
    if (nextNamingAt - now > 0) {
      nameSoon();
      return;
    }
    takeHoldings(view);
    long date = nextDate();
    long pause = 0;
    for (Source source : sources.values()) {
      if (isDue(source)) {
        renew(source, date);
        pause += PAUSE_A_REQUEST;
      }
    }
    nextNamingAt = now + Math.min(pause, LONGEST_PAUSE);
  }

  void onGrant(View view, Grant grant) {
    long now = leases.nanoTime();
    String name = grant.grantor().node().name();
    Source source = sources.get(name);
    if (source == null || !source.pid.equals(grant.grantor())) {
      source = new Source(grant.grantor(), new Interest(++series), now);
      sources.put(name, source);
      cover(name, source);
      leases.onMet(grant.grantor());
    } else if (grant.after() > source.heard) {
      source.wholeSince = now;
    }
    if (!source.interest.onApplied(grant.series(), grant.applied(), grant.askedAt())) {
      source.interest = new Interest(++series);
      cover(name, source);
    }
    source.position = Math.max(source.position, grant.position());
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
    if (source.heard >= grant.needed()
        && grant.view() <= view.number()
        && grant.askedAt() + Lease.TERM - source.until > 0) {
      source.until = grant.askedAt() + Lease.TERM;
      countSoon();
    }
    if (isDue(source)) {
      nameSoon();
    }
  }

  /** Counts only the shards for which somebody waits. */
  void review(View view) {
    isReviewDue = false;
    long now = leases.nanoTime();
    List<Lease> all = leases.all(view);
    holdings.review(
        shard -> {
          extend(all.get(shard), view.group(shard), now);
          return all.get(shard);
        });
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
    holdings.review(all::get);
  }

  private void takeHoldings(View view) {
    if (groups != view.groups()) {
      groups = view.groups();
      sources.forEach(this::cover);
    }
    leases.takeHoldings(
        holding -> {
          long key = leases.keyOf(view, holding.user());
          int shard = Keys.shardOf(key);
          CompletableFuture<Boolean> isKnown = holding.isKnown();
          if (isKnown == null) {
            held.remove(key, 0);
          } else {
            held.add(key, 0);
            holdings.add(shard, askedAt, isKnown);
          }
          for (String seat : view.group(shard).seats()) {
            if (sources.get(seat) instanceof Source source) {
              source.interest.add(isKnown == null ? Kind.DROP : Kind.HOLD, key, source.position);
              source.lacksAUser |= isKnown != null;
            }
          }
        });
  }

  private void cover(String name, Source source) {
    var seated = new TreeSet<Integer>();
    for (int shard = 0; shard < groups.size(); shard++) {
      if (groups.get(shard).seats().contains(name)) {
        seated.add(shard);
      }
    }
    source.interest.cover(seated, held, source.position);
    source.lacksAUser |= !holdings.isEmpty();
  }

  /** One early request is on its way to each source at most. */
  private static boolean isDue(Source source) {
    return (source.lacksAUser || source.interest.isLong()) && !source.interest.isAwaited();
  }

  private void renew(Source source, long date) {
    source.pid.send(request(source, date));
  }

  private Renew request(Source source, long date) {
    source.lacksAUser = false;
    return new Renew(self.pid(), date, source.pid, source.heard, source.interest.toSend(date));
  }

  /** No two rounds of requests have the same date, however coarse the clock is. */
  private long nextDate() {
    askedAt += Math.max(1, leases.nanoTime() - askedAt);
    return askedAt;
  }

  private void nameSoon() {
    if (!isNamingDue) {
      isNamingDue = true;
      self.sendAfter(Duration.ofNanos(Math.max(0, nextNamingAt - leases.nanoTime())), Due.NAME);
    }
  }

  private void countSoon() {
    if (!isReviewDue && !holdings.isEmpty() && holdings.shardCount() <= MOST_REVIEWED_AT_ONCE) {
      isReviewDue = true;
      self.pid().send(Due.REVIEW);
    }
    if (!isCountDue) {
      isCountDue = true;
      self.sendAfter(BEFORE_A_COUNT, Due.COUNT);
    }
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
      if (now - lease.until() > Lease.LOST) {
        leases.onRegained(lease, now);
      }
      Arrays.sort(left);
      lease.holdUntil(now + left[left.length - group.majority()]);
    }
  }

  /** Call it once no lease is held. */
  void release() {
    sources.values().forEach(source -> source.pid.send(new LeaseMessage.Release(self.pid())));
  }
}
