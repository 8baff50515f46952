package dev.troupe.names.lock;

import dev.troupe.cluster.view.View;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.LockOperations;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.names.wire.Signature;
import dev.troupe.names.wire.Utf8Name;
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
public final class LockReplica {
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
  private static final long TO_BE_CONFIRMED = 3 * LeaseTerms.AT_REPLICA;

  private final NamesRpc rpc;
  private final Listener listener;
  private final Settlement settlement = new Settlement();
  private final List<Grants> shards = new ArrayList<>();

  /** The newest lease on each stream. */
  private final Map<NodeId, GrantedLease> newest = new HashMap<>();

  private final List<GrantedLease> running = new ArrayList<>();
  private long servesFrom = Long.MAX_VALUE;

  /** The highest fencing token of each shard. */
  private final Map<Integer, Long> tokens = new HashMap<>();

  public LockReplica(NamesRpc rpc, Listener listener) {
    this.rpc = rpc;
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
    return rpc.now() >= servesFrom && !rpc.view().unconfirmed().containsKey(rpc.self().name());
  }

  /** Whether it serves, or has stayed unconfirmed for so long that other nodes must be away. */
  public boolean isReady() {
    return isServing() || rpc.now() - servesFrom > TO_BE_CONFIRMED;
  }

  /** When {@link #isServing} comes true at the earliest, by the RPC layer's clock. */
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
      view.groups().forEach(_ -> shards.add(new Grants(rpc)));
      // The start that this one replaces may have run until now.
      servesFrom = mayReplaceAGranter(view) ? rpc.now() + LeaseTerms.AT_REPLICA : 0;
      settlement.onRenewalsUntil(servesFrom);
    }
    settlement.onView(view.number(), rpc.now());
  }

  public void onRenew(NodeId from, NamesMessage.Renew renew) {
    if (!isServing()) {
      return;
    }
    long now = rpc.now();
    GrantedLease grantedLease = newest.get(from);
    if (grantedLease == null || grantedLease.number < renew.lease()) {
      grantedLease = new GrantedLease(from, renew.lease(), now + LeaseTerms.AT_REPLICA);
      newest.put(from, grantedLease);
      running.add(grantedLease);
    }
    if (grantedLease.number == renew.lease() && grantedLease.renew(now, renew.isBrief())) {
      settlement.onRenewalsUntil(now + LeaseTerms.AT_REPLICA);
      long view = rpc.view().number();
      rpc.sendRoutinely(
          from, new NamesMessage.Renewed(renew.lease(), renew.sentAt(), view, renew.isBrief()));
    } else {
      rpc.sendUrgently(from, new NamesMessage.Expired(renew.lease()));
    }
  }

  public void onLapsePoll(NodeId from, NamesMessage.LapsePoll poll) {
    if (isServing() && longestLease(poll.nodes(), rpc.now()) == Plain.NO) {
      rpc.sendUrgently(from, new NamesMessage.AllLapsed(poll.sentAt()));
    }
  }

  public NamesAnswer answer(NodeId from, NamesQuestion.ToReplica question) {
    long now = rpc.now();
    if (!isServing()) {
      return Plain.UNSURE;
    }
    return switch (question) {
      case NamesQuestion.Petition petition -> rule(from, petition, now);
      case NamesQuestion.Find(List<String> names) -> find(names, now);
      case NamesQuestion.ListKind(int shard, String kind, String after) ->
          new NamesAnswer.Listed(grants(shard).namesOf(kind, after));
      case NamesQuestion.HasLease(List<NodeId> nodes) -> longestLease(nodes, now);
      case NamesQuestion.Fence fence -> fence(fence);
    };
  }

  /** A lease is never renewed on a later stream, so its number need not be remembered. */
  public void onPeerDown(NodeId peer) {
    newest.remove(peer);
  }

  public void tick() {
    long now = rpc.now();
    settlement.advance(now);
    for (GrantedLease grantedLease : running) {
      if (grantedLease.fallsSilent(now)
          && newest.getOrDefault(grantedLease.node, grantedLease) == grantedLease) {
        listener.onSilence(
            new Silence(grantedLease.node, shard -> grants(shard).keptBy(grantedLease)));
      }
    }
    List<GrantedLease> lapsed =
        running.stream().filter(grantedLease -> !grantedLease.isLive(now)).toList();
    if (!lapsed.isEmpty()) {
      running.removeAll(lapsed);
      // That only frees memory, so it waits until the orphans have been claimed.
      rpc.afterAbout(
          LeaseTerms.AT_REPLICA,
          () -> shards.forEach(grants -> rpc.soon(false, () -> grants.sweep(now))));
      lapsed.forEach(grantedLease -> listener.onLapse(grantedLease.node));
    }
  }

  /**
   * A founder has no earlier start. A start without a seat is like a node that is new: it will get
   * each by a step of its own, and holders count a seat's grants only for the start that has it.
   */
  private boolean mayReplaceAGranter(View first) {
    String name = rpc.self().name();
    return first.number() != FOUNDING_VIEW
        && first.groups().stream().anyMatch(group -> group.seats().contains(name));
  }

  private NamesAnswer find(List<String> names, long now) {
    long view = rpc.view().number();
    List<@Nullable GrantedLease> grantedLeases = new ArrayList<>();
    List<NamesAnswer> distinct = new ArrayList<>();
    byte[] places = new byte[names.size()];
    for (int index = 0; index < places.length; index++) {
      String name = names.get(index);
      GrantedLease grantedLease = grantsOf(name).grantedLeaseOf(Utf8Name.of(name), now);
      int place = grantedLeases.indexOf(grantedLease);
      if (place < 0) {
        place = grantedLeases.size();
        grantedLeases.add(grantedLease);
        distinct.add(
            grantedLease != null && grantedLease.isLive(now)
                ? new NamesAnswer.GrantedTo(grantedLease.node, grantedLease.millisLeft(now), view)
                : new NamesAnswer.Free(grantedLease != null, view));
      }
      places[index] = (byte) place;
    }
    return distinct.size() == 1
        ? distinct.getFirst()
        : new NamesAnswer.Each(List.copyOf(distinct), Bytes.copyOf(places, 0, places.length));
  }

  private NamesAnswer longestLease(List<NodeId> nodes, long now) {
    return running.stream()
        .filter(grantedLease -> grantedLease.isLive(now) && nodes.contains(grantedLease.node))
        .max(Comparator.comparingInt(grantedLease -> grantedLease.millisLeft(now)))
        .<NamesAnswer>map(
            it -> new NamesAnswer.GrantedTo(it.node, it.millisLeft(now), rpc.view().number()))
        .orElse(Plain.NO);
  }

  private NamesAnswer rule(NodeId from, NamesQuestion.Petition petition, long now) {
    GrantedLease grantedLease = liveGrantedLease(from, petition.lease(), now);
    if (grantedLease == null) {
      return Plain.UNSURE;
    }
    var rulings =
        new NamesAnswer.Rulings.Builder(
            petition.operations().length() / LockOperations.LEAST_BYTES);
    Consumer<Signature> previous = rulings::signNext;
    ListIterator<Signature> signatures = petition.signatures().listIterator();
    LockOperations.read(
        petition.operations(),
        (verb, shard, since, name) -> {
          Plain ruling =
              switch (verb) {
                case CLAIM -> grants(shard).claim(grantedLease, since, name, now, previous);
                case AFFIRM -> grants(shard).affirm(grantedLease, since, name);
                case NOTE_REVIVAL -> grants(shard).noteRevival(grantedLease, name);
                case SIGN -> grants(shard).sign(grantedLease, name, signatures.next());
                case SIGN_ALIKE ->
                    grants(shard)
                        .sign(
                            grantedLease,
                            name,
                            petition.signatures().get(signatures.previousIndex()));
                case DISAFFIRM -> grants(shard).disaffirm(grantedLease, name);
                case WITHDRAW -> release(grantedLease, shard, name, Parting.WITHDRAW, now);
                case ABANDON -> release(grantedLease, shard, name, Parting.ABANDON, now);
                case FORGET -> release(grantedLease, shard, name, Parting.FORGET, now);
              };
          rulings.add(ruling);
        });
    return rulings.build();
  }

  /** Tells whether the granted lease had the grant. */
  private Plain release(
      GrantedLease grantedLease, int shard, Utf8Name name, Parting parting, long now) {
    boolean had = grants(shard).isGrantedTo(grantedLease, name);
    if (parting == Parting.ABANDON && grants(shard).reserveForNextOwner(grantedLease, name, now)) {
      rpc.afterAbout(
          LeaseTerms.AT_REPLICA, () -> listener.onAbandoned(shard)); // If no next owner comes.
    } else if (grants(shard).release(grantedLease, name, parting, now)) {
      listener.onAbandoned(shard);
    }
    return had ? Plain.YES : Plain.NO;
  }

  /** A restart forgets the token, but it also brings a newer view, and so a higher floor. */
  private NamesAnswer fence(NamesQuestion.Fence fence) {
    long floor = Math.max(Fencing.floorOf(rpc.view()), fence.atLeast());
    long token = tokens.merge(fence.shard(), floor, Math::max);
    if (!fence.draws()) {
      return new NamesAnswer.Token(token);
    }
    return Fencing.isLastOfItsView(token)
        ? NamesAnswer.Plain.UNSURE
        : new NamesAnswer.Token(tokens.merge(fence.shard(), 1L, Long::sum));
  }

  private @Nullable GrantedLease liveGrantedLease(NodeId node, long lease, long now) {
    GrantedLease grantedLease = newest.get(node);
    return grantedLease != null && grantedLease.number == lease && grantedLease.isLive(now)
        ? grantedLease
        : null;
  }

  private Grants grantsOf(String name) {
    return grants(rpc.view().shardOf(name));
  }
}
