package dev.troupe.names.lock;

import dev.troupe.cluster.view.View;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.names.wire.Pleas;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Question.Parting;
import dev.troupe.names.wire.Signature;
import dev.troupe.names.wire.Spelling;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The side of a node that grants names. A grant ends by its release or with its lease: never with a
 * stream, and never because this node has lost its seat.
 */
public final class Replica {
  /** Hears of orphans. */
  public interface Listener {
    /** A lease has not been renewed for so long that it will probably run out. */
    void onSilence(Silence silence);

    /** A lease of {@code holder} has run out, which may have left orphans in any shard. */
    void onLapse(NodeId holder);

    /** A kept process of this shard was let go without being stopped for good. */
    void onAbandoned(int shard);
  }

  /**
   * A holder that has gone silent.
   *
   * @param kept lists, for a shard, the processes that are to run again then
   */
  public record Silence(NodeId holder, IntFunction<List<String>> kept) {}

  private static final long FOUNDING_VIEW = 1;
  private static final long TO_BE_CONFIRMED = 3 * Terms.AT_REPLICA;

  private final Site site;
  private final Listener listener;
  private final Settlement settlement = new Settlement();
  private final List<Grants> shards = new ArrayList<>();

  /** The newest lease on each stream. */
  private final Map<NodeId, Tenant> newest = new HashMap<>();

  private final List<Tenant> running = new ArrayList<>();
  private long servesFrom = Long.MAX_VALUE;

  /** The highest fencing token of each shard. */
  private final Map<Integer, Long> tokens = new HashMap<>();

  public Replica(Site site, Listener listener) {
    this.site = site;
    this.listener = listener;
  }

  /**
   * The newest view after which a group may change again, as far as this node goes. Thread-safe.
   */
  public long settledView() {
    return settlement.settled();
  }

  /** Whether no holder can count on the leases of an earlier start of this node any more. */
  public boolean isServing() {
    return site.now() >= servesFrom && !site.view().unconfirmed().containsKey(site.self().name());
  }

  /** Whether it serves, or has stayed unconfirmed for so long that other nodes must be away. */
  public boolean isReady() {
    return isServing() || site.now() - servesFrom > TO_BE_CONFIRMED;
  }

  /** When {@link #isServing} comes true at the earliest, by the site's clock. */
  public long servesFrom() {
    return servesFrom;
  }

  public Grants grants(int shard) {
    return shards.get(shard);
  }

  /** How many names this replica knows. */
  public int size() {
    return shards.stream().mapToInt(Grants::size).sum();
  }

  public void onView(View view) {
    if (shards.isEmpty()) {
      view.groups().forEach(_ -> shards.add(new Grants(site)));
      // The start that this one replaces may have run until now.
      servesFrom = mayReplaceAGranter(view) ? site.now() + Terms.AT_REPLICA : 0;
      settlement.onRenewalsUntil(servesFrom);
    }
    settlement.onView(view.number(), site.now());
  }

  public void onRenew(NodeId from, NamesMessage.Renew renew) {
    if (!isServing()) {
      return;
    }
    long now = site.now();
    Tenant tenant = newest.get(from);
    if (tenant == null || tenant.number < renew.lease()) {
      tenant = new Tenant(from, renew.lease(), now + Terms.AT_REPLICA);
      newest.put(from, tenant);
      running.add(tenant);
    }
    if (tenant.number == renew.lease() && tenant.renew(now)) {
      settlement.onRenewalsUntil(now + Terms.AT_REPLICA);
      long view = site.view().number();
      site.sendRoutinely(from, new NamesMessage.Renewed(renew.lease(), renew.sentAt(), view));
    } else {
      site.sendUrgently(from, new NamesMessage.Expired(renew.lease()));
    }
  }

  public Answer answer(NodeId from, Question.ToReplica question) {
    long now = site.now();
    if (!isServing()) {
      return Plain.UNSURE;
    }
    return switch (question) {
      case Question.Petition petition -> rule(from, petition, now);
      case Question.Find(List<String> names) -> find(names, now);
      case Question.ListKind(int shard, String kind, String after) ->
          new Answer.Listed(grants(shard).namesOf(kind, after));
      case Question.HasLease(List<NodeId> nodes) -> longestLease(nodes, now);
      case Question.Fence(int shard, long atLeast) -> fence(shard, atLeast);
    };
  }

  /** A lease is never renewed on a later stream, so its number need not be remembered. */
  public void onPeerDown(NodeId peer) {
    newest.remove(peer);
  }

  public void tick() {
    long now = site.now();
    settlement.advance(now);
    for (Tenant tenant : running) {
      if (tenant.fallsSilent(now) && newest.getOrDefault(tenant.node, tenant) == tenant) {
        listener.onSilence(new Silence(tenant.node, shard -> grants(shard).keptBy(tenant)));
      }
    }
    List<Tenant> lapsed = running.stream().filter(tenant -> !tenant.isLive(now)).toList();
    if (!lapsed.isEmpty()) {
      running.removeAll(lapsed);
      // That only frees memory, so it waits until the orphans have been claimed.
      site.afterAbout(
          Terms.AT_REPLICA,
          () -> shards.forEach(grants -> site.soon(false, () -> grants.sweep(now))));
      lapsed.forEach(tenant -> listener.onLapse(tenant.node));
    }
  }

  /**
   * A founder has no earlier start. A start without a seat is like a node that is new: it will get
   * each by a step of its own, and holders count a seat's grants only for the start that has it.
   */
  private boolean mayReplaceAGranter(View first) {
    String name = site.self().name();
    return first.number() != FOUNDING_VIEW
        && first.groups().stream().anyMatch(group -> group.seats().contains(name));
  }

  private Answer find(List<String> names, long now) {
    long view = site.view().number();
    List<@Nullable Tenant> tenants = new ArrayList<>();
    List<Answer> distinct = new ArrayList<>();
    byte[] places = new byte[names.size()];
    for (int index = 0; index < places.length; index++) {
      String name = names.get(index);
      Tenant tenant = grantsOf(name).tenantOf(Spelling.of(name), now);
      int place = tenants.indexOf(tenant);
      if (place < 0) {
        place = tenants.size();
        tenants.add(tenant);
        distinct.add(
            tenant != null && tenant.isLive(now)
                ? new Answer.GrantedTo(tenant.node, tenant.millisLeft(now), view)
                : new Answer.Free(tenant != null, view));
      }
      places[index] = (byte) place;
    }
    return distinct.size() == 1
        ? distinct.getFirst()
        : new Answer.Each(List.copyOf(distinct), Bytes.copyOf(places, 0, places.length));
  }

  private Answer longestLease(List<NodeId> nodes, long now) {
    return running.stream()
        .filter(tenant -> tenant.isLive(now) && nodes.contains(tenant.node))
        .max(Comparator.comparingInt(tenant -> tenant.millisLeft(now)))
        .<Answer>map(it -> new Answer.GrantedTo(it.node, it.millisLeft(now), site.view().number()))
        .orElse(Plain.NO);
  }

  private Answer rule(NodeId from, Question.Petition petition, long now) {
    Tenant tenant = liveTenant(from, petition.lease(), now);
    if (tenant == null) {
      return Plain.UNSURE;
    }
    var rulings = new Answer.Rulings.Builder(petition.pleas().length() / Pleas.LEAST_BYTES);
    Consumer<Signature> previous = rulings::signNext;
    ListIterator<Signature> signatures = petition.signatures().listIterator();
    Pleas.read(
        petition.pleas(),
        (verb, shard, since, name) -> {
          Plain ruling =
              switch (verb) {
                case CLAIM -> grants(shard).claim(tenant, since, name, now, previous);
                case AFFIRM -> grants(shard).affirm(tenant, since, name);
                case NOTE_REVIVAL -> grants(shard).noteRevival(tenant, name);
                case SIGN -> grants(shard).sign(tenant, name, signatures.next());
                case SIGN_ALIKE ->
                    grants(shard)
                        .sign(tenant, name, petition.signatures().get(signatures.previousIndex()));
                case DISAFFIRM -> grants(shard).disaffirm(tenant, name);
                case WITHDRAW -> release(tenant, shard, name, Parting.WITHDRAW, now);
                case ABANDON -> release(tenant, shard, name, Parting.ABANDON, now);
                case FORGET -> release(tenant, shard, name, Parting.FORGET, now);
              };
          rulings.add(ruling);
        });
    return rulings.build();
  }

  /** Tells whether the tenant had the grant. */
  private Plain release(Tenant tenant, int shard, Spelling name, Parting parting, long now) {
    boolean had = grants(shard).isGrantedTo(tenant, name);
    if (parting == Parting.ABANDON && grants(shard).reserveForHeir(tenant, name, now)) {
      site.afterAbout(Terms.AT_REPLICA, () -> listener.onAbandoned(shard)); // If no heir comes.
    } else if (grants(shard).release(tenant, name, parting, now)) {
      listener.onAbandoned(shard);
    }
    return had ? Plain.YES : Plain.NO;
  }

  /** A restart forgets the token, but it also brings a newer view, and so a higher floor. */
  private Answer fence(int shard, long atLeast) {
    long floor = Fencing.floorOf(site.view());
    return new Answer.Token(tokens.merge(shard, Math.max(floor, atLeast), Math::max));
  }

  private @Nullable Tenant liveTenant(NodeId node, long lease, long now) {
    Tenant tenant = newest.get(node);
    return tenant != null && tenant.number == lease && tenant.isLive(now) ? tenant : null;
  }

  private Grants grantsOf(String name) {
    return grants(site.view().shardOf(name));
  }
}
