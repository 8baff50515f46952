package dev.troupe.node.health;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.node.health.HealthMessage.Complaint;
import dev.troupe.node.health.HealthMessage.Full;
import dev.troupe.node.health.HealthMessage.Grant;
import dev.troupe.node.health.HealthMessage.Phase;
import dev.troupe.node.health.HealthMessage.Request;
import dev.troupe.node.health.HealthMessage.Withdrawal;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Has a sick node rest, and come back once it has been well for a while. A resting node keeps its
 * seats, its data and its vote, so a wrong judgment costs only moves.
 *
 * <p>Invariant: a node rests only while a majority keeps a place for it, and each node has one
 * place for every 20 members. So one node rests at a time, or fewer than a tenth of a large
 * cluster. Places are not stored, so restarts can let more rest for a lease.
 *
 * <p>A node that lacks cores only <i>yields</i>: it hands over kept processes until it has room,
 * and hosts no more until the cores have returned. It keeps its clients. That has places of its
 * own, one for every 6 members. If it stalls all the same, it rests in that place, once most nodes
 * have room for its clients.
 *
 * <p>No node gives a place for what ails it too, or renews one to yield while it has no room. Then
 * the cause is shared, and moves would not help.
 */
public final class Health implements Protocol<HealthMessage> {
  /** What a node does about being sick. No method may block. */
  public interface Rest {
    /** Whether other nodes can do all of its work. */
    boolean canBeSpared();

    /**
     * Hands its work to the others, or only its kept processes if it lacks cores. The future
     * completes when that has ended, however it did. A second call, for {@link Ailment#STALLS}, may
     * come before the {@link #end}.
     */
    CompletableFuture<?> begin(Ailment ailment);

    /** While it yields: whether it has room for the kept processes that are left. */
    default void setHasRoom(boolean hasRoom) {}

    /** Takes work again. */
    CompletableFuture<?> end();
  }

  private record Place(Ailment ailment, long until) {}

  private static final int FEWEST_MEMBERS = 3;
  private static final int MEMBERS_A_PLACE = 20;
  private static final int MEMBERS_A_PLACE_TO_YIELD = 6;
  private static final long LEASE = Duration.ofSeconds(60).toNanos();

  /** A disk or a queue is sick only if it is so many times slower than those of a majority. */
  private static final int SLOWER = 4;

  /** A link may be bad only under load, so each relapse doubles this, up to the longest. */
  private static final long TO_RECOVER = Duration.ofSeconds(20).toNanos();

  private static final long LONGEST_RECOVERY = 32 * TO_RECOVER;

  private final Host<HealthMessage> host;
  private final Examination examination;
  private final Symptoms symptoms;
  private final StartingPeers startingPeers;
  private final Rest rest;
  private final boolean mayRest;

  /** Those that this node keeps for others. */
  private final Map<NodeId, Place> places = new ConcurrentHashMap<>();

  /** Who keeps one for this node. */
  private final Map<String, Grant> grants = new HashMap<>();

  private Map<String, Member> members = Map.of();
  private CompletableFuture<?> change = CompletableFuture.completedFuture(true);
  private volatile @Nullable Ailment ailment;
  private volatile boolean isResting;

  /** Nodes that share their cores are all squeezed, and that alone is no sickness. */
  private volatile boolean isOnlySqueezed;

  private double useBeforeYielding;
  private long lackedCoresAt;
  private long sickAt;
  private long withdrewAt;
  private long asksFrom;
  private long returnedAt;
  private long recovery;

  /** Unless it {@code mayRest}, a sick node only says that it is. */
  public Health(Host<HealthMessage> host, Examination examination, Rest rest, boolean mayRest) {
    this.mayRest = mayRest;
    this.host = host;
    this.examination = examination;
    this.rest = rest;
    symptoms = new Symptoms(host, examination);
    startingPeers = new StartingPeers(host);
    withdrewAt = asksFrom = host.nanoTime();
  }

  /** What this node has, or rests from. Thread-safe. */
  public @Nullable Ailment ailment() {
    return isOnlySqueezed && !isResting ? null : ailment;
  }

  /** Those of the last second. A cluster of fewer than three does not measure them. Thread-safe. */
  public Examination.Cores cores() {
    return symptoms.ofCores.cores();
  }

  /** False while it only yields. Thread-safe. */
  public boolean isResting() {
    return isResting && ailment != Ailment.CORES;
  }

  /** Whether it hands its kept processes over for lack of cores. Thread-safe. */
  public boolean isYielding() {
    return isResting && ailment == Ailment.CORES;
  }

  /** The nodes that this one lets rest. They may be too sick to say so themselves. Thread-safe. */
  public Map<String, Ailment> patients() {
    var patients = new TreeMap<String, Ailment>();
    places.forEach((node, place) -> patients.put(node.name(), place.ailment));
    return patients;
  }

  /** This node has started, and serves its seats. Thread-safe. */
  public void onServing() {
    host.execute(startingPeers::onServing);
  }

  /**
   * Completes, on the protocol's thread, once no group needs this node until a peer has started.
   * Thread-safe.
   */
  public CompletableFuture<Boolean> whenStartingPeersServe() {
    var isSpared = new CompletableFuture<Boolean>();
    host.execute(() -> startingPeers.await(isSpared));
    return isSpared;
  }

  @Override
  public void onStart() {
    tick();
  }

  @Override
  public void onView(View view) {
    members = new TreeMap<>(view.members());
    startingPeers.onView(view);
  }

  /** On a link that is far too narrow, only the first bytes of each stream get through. */
  @Override
  public void onPeerUp(Member peer) {
    askIfSick(peer);
    startingPeers.onPeerUp(peer.id());
  }

  @Override
  public void onPeerDown(NodeId peer) {
    startingPeers.onPeerDown(peer);
  }

  @Override
  public void onMessage(NodeId from, HealthMessage message) {
    switch (message) {
      case Complaint _ -> symptoms.onPoorLink(from.name());
      case Request request -> answer(from, request);
      case Withdrawal _ -> places.remove(from);
      case Phase phase -> startingPeers.onPhase(from, phase);
      case Grant grant -> {
        if (grant.requestSentAt() - withdrewAt > 0) {
          grants.put(from.name(), grant);
          restIfAllowed();
        }
      }
      case Full _ -> {
        // Two that ask at once may each have got half of the places.
        if (!isResting && host.random().nextInt(2 * members.size() + 1) == 0) {
          withdraw();
          asksFrom = withdrewAt + 3 * Symptoms.BETWEEN_LOOKS.toNanos();
        }
      }
    }
  }

  private void tick() {
    host.schedule(Symptoms.BETWEEN_LOOKS, this::tick);
    if (members.size() < FEWEST_MEMBERS && ailment == null) {
      return;
    }
    long now = host.nanoTime();
    places.entrySet().removeIf(it -> now - it.getValue().until > 0 || !isMember(it.getKey()));
    // A tenth sooner than the others, for this tick and for the drift of clocks.
    grants.values().removeIf(it -> now - it.requestSentAt() > LEASE - LEASE / 10);
    look(now);
    members.values().forEach(this::askIfSick);
  }

  private void askIfSick(Member member) {
    long now = host.nanoTime();
    if (ailment instanceof Ailment own && mayRest && rest.canBeSpared() && now - asksFrom >= 0) {
      long delay = isOfCores(own) ? symptoms.ofCores.recentWaitNanos() : symptoms.syncNanos();
      host.send(member.id(), Lane.URGENT, new Request(own, delay, now));
    }
  }

  private void look(long now) {
    Ailment found = symptoms.ailment(members.keySet());
    symptoms.look();
    var _ =
        examination.poorLinks().thenAcceptAsync(it -> it.forEach(this::complain), host::execute);
    // Who rests from worse has no kept processes, and who yields must first end that.
    boolean isOfOtherPlaces = found != null && ailment != null && !sharePlaces(found, ailment);
    boolean lacksCores = found == Ailment.CORES;
    isOnlySqueezed = lacksCores && !symptoms.ofCores.isStarved();
    if (isYielding()) {
      lookAtYield(lacksCores, now);
    }
    if (found != null && !isOfOtherPlaces) {
      sickAt = now;
      ailment = ailment == Ailment.STALLS && isResting ? ailment : found;
    }
    if (isResting
        && ailment == Ailment.CORES
        && change.isDone()
        && symptoms.ofCores.isStalled()
        && haveMostRoom()) {
      ailment = Ailment.STALLS;
      change = rest.begin(Ailment.STALLS);
    }
    boolean isWorse = isOfOtherPlaces && ailment == Ailment.CORES;
    if (isResting && change.isDone() && (now - sickAt >= recovery || !isAllowed() || isWorse)) {
      isResting = false;
      returnedAt = now;
      change = rest.end();
    }
    if (ailment != null && (found == null || isOfOtherPlaces) && !isResting) {
      ailment = null;
      withdraw();
    }
  }

  /**
   * A node that is well only because its work has gone would fall ill as that came back. So would
   * one that has its cores again, and needs them all for other work, as in a recovery.
   */
  private void lookAtYield(boolean lacksCores, long now) {
    lackedCoresAt = lacksCores ? now : lackedCoresAt;
    rest.setHasRoom(symptoms.ofCores.keepsUp());
    if ((symptoms.ofCores.wouldBeSqueezedBy(useBeforeYielding) || symptoms.ofCores.isFull())
        && now - lackedCoresAt < LONGEST_RECOVERY) {
      sickAt = now;
    }
  }

  private static boolean sharePlaces(Ailment one, Ailment other) {
    return isOfCores(one) == isOfCores(other);
  }

  private static boolean isOfCores(Ailment ailment) {
    return ailment == Ailment.CORES || ailment == Ailment.STALLS;
  }

  private void complain(String peer) {
    symptoms.onPoorLink(peer);
    if (members.get(peer) instanceof Member member) {
      host.send(member.id(), Lane.URGENT, new Complaint());
    }
  }

  private void answer(NodeId patient, Request request) {
    Ailment its = request.ailment();
    if (!(places.get(patient) instanceof Place kept && sharePlaces(kept.ailment, its))) {
      places.remove(patient);
      if (!patient.equals(host.self().id()) && hasToo(request)) {
        return;
      }
      long taken = places.values().stream().filter(it -> sharePlaces(it.ailment, its)).count();
      int each = isOfCores(its) ? MEMBERS_A_PLACE_TO_YIELD : MEMBERS_A_PLACE;
      int keptForWorse = isOfCores(its) && request.delayNanos() < CoreSymptoms.BEHIND ? 1 : 0;
      if (taken >= Math.max(1, members.size() / each - keptForWorse)) {
        host.send(patient, Lane.URGENT, new Full());
        return;
      }
    } else if (!patient.equals(host.self().id()) && isNoBetterOff(request)) {
      return;
    }
    places.put(patient, new Place(request.ailment(), host.nanoTime() + LEASE));
    host.send(patient, Lane.URGENT, new Grant(request.sentAt(), symptoms.ofCores.isFull()));
  }

  /** The place then runs out with its lease, which outlasts a recovery that fills all cores. */
  private boolean isNoBetterOff(Request request) {
    return request.ailment() == Ailment.CORES
        && request.delayNanos() < CoreSymptoms.BEHIND
        && (symptoms.ofCores.isSqueezed() || symptoms.ofCores.isFull());
  }

  private boolean hasToo(Request request) {
    return switch (request.ailment()) {
      case DISK -> SLOWER * symptoms.recentSyncNanos() > request.delayNanos();
      case CORES, STALLS ->
          SLOWER * symptoms.ofCores.recentWaitNanos() > request.delayNanos()
              || (request.delayNanos() < CoreSymptoms.BEHIND && symptoms.ofCores.isSqueezed());
      case LINK -> symptoms.mayHaveBadLink(members.keySet());
    };
  }

  private void restIfAllowed() {
    if (ailment instanceof Ailment own
        && !isResting
        && change.isDone()
        && isAllowed()
        && symptoms.isAcute(own)) {
      boolean isRelapse = recovery > 0 && host.nanoTime() - returnedAt < LONGEST_RECOVERY;
      recovery = isRelapse ? Math.min(2 * recovery, LONGEST_RECOVERY) : TO_RECOVER;
      useBeforeYielding = symptoms.ofCores.recentUse();
      lackedCoresAt = host.nanoTime();
      isResting = true;
      change = rest.begin(own);
    }
  }

  private void withdraw() {
    withdrewAt = host.nanoTime();
    grants.clear();
    members.values().forEach(member -> host.send(member.id(), Lane.URGENT, new Withdrawal()));
  }

  private boolean isAllowed() {
    return hasMajority() && rest.canBeSpared();
  }

  private boolean hasMajority() {
    return 2 * grants.keySet().stream().filter(members::containsKey).count() > members.size();
  }

  /** Otherwise its clients' sign-ins would stall the others too. */
  private boolean haveMostRoom() {
    return 2 * grants.values().stream().filter(it -> !it.isFull()).count() > members.size() - 1;
  }

  private boolean isMember(NodeId node) {
    return members.get(node.name()) instanceof Member member && member.id().equals(node);
  }
}
