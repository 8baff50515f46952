package dev.troupe.names.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.troupe.cluster.protocol.HedgeBudget;
import dev.troupe.names.lock.LockHolder;
import dev.troupe.names.lock.ReachableReplicas;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One search for a holder. It asks one replica, and then the node that this names: one confirmation
 * is enough. If that finds nobody it asks a majority, which it takes to call a name vacant. Only if
 * that fails too, or is slow, does it ask the rest.
 */
final class HolderLookup {
  /** What it takes to report a holder. */
  enum Proof {
    /**
     * The word of one replica, if it names another node that is responsive. No other holder is
     * asked.
     */
    NONE,
    CONFIRMED,
    /** Its node confirms it, and will recall it before it lets go. */
    CACHED
  }

  private final NamesRpc rpc;
  private final LockHolder holder;
  private final String name;
  private final Proof proof;
  private final Consumer<LookupResult> then;
  private final boolean live;
  private final ReachableReplicas replicas;
  final long startedAt;

  /** One entry for each replica that named the node. */
  private final List<NodeId> named = new ArrayList<>(0);

  /** The same, less those of replicas that have a newer view, and so may have lost their seats. */
  private final List<NodeId> namedBySeats = new ArrayList<>(0);

  private final List<NodeId> denied = new ArrayList<>(0);
  private @Nullable NodeId lostHolder;
  private long lapsesAt = Long.MAX_VALUE;

  /** One bit for each seat that has been asked. */
  private int asked;

  private boolean wide;
  private int outstanding;
  private int vacancies;
  private boolean orphan;
  private boolean done;

  HolderLookup(
      NamesRpc rpc,
      LockHolder holder,
      String name,
      Proof proof,
      boolean live,
      Consumer<LookupResult> then) {
    this.rpc = rpc;
    this.holder = holder;
    this.name = name;
    this.proof = proof;
    this.live = live;
    this.then = then;
    startedAt = rpc.now();
    replicas = holder.replicasOf(rpc.view().shardOf(name));
  }

  /** Must be followed by {@link #widen}, in case the first replica or the holder is silent. */
  void start() {
    if (!askUpTo(1, replicas.responsive())) {
      widen();
    }
  }

  /** Asks one more replica if none has named a holder yet, since one may just have died. */
  void hedge(HedgeBudget budget) {
    if (!done && named.isEmpty() && budget.trySpend()) {
      askUpTo(Integer.bitCount(asked) + 1, replicas.responsive());
    }
  }

  /** Asks the other replicas, unless there is no need. */
  void widen() {
    if (wide || done) {
      return;
    }
    wide = true;
    askUpTo(replicas.size(), replicas.reachable());
    if (outstanding == 0) {
      rpc.soon(this::review);
    }
  }

  boolean isNarrow() {
    return !wide && !done;
  }

  boolean isDone() {
    return done;
  }

  /**
   * Asks more replicas until {@code total} have been asked, and tells whether it asked any. This
   * node's own seat is the first, and the name decides the order of the others.
   */
  private boolean askUpTo(int total, int fitSeats) {
    int before = asked;
    askEach(total, fitSeats & replicas.own());
    askEach(total, fitSeats);
    return asked != before;
  }

  private void askEach(int total, int seats) {
    int first = Math.floorMod(name.hashCode(), replicas.size());
    for (int i = 0; i < replicas.size() && Integer.bitCount(asked) < total; i++) {
      int place = (first + i) % replicas.size();
      if ((seats & ~asked & 1 << place) != 0) {
        asked |= 1 << place;
        outstanding++;
        rpc.find(replicas.at(place), live, name, this::onReplica);
      }
    }
  }

  private void onReplica(NamesAnswer answer) {
    outstanding--;
    if (done) {
      return;
    }
    // In a view that this node has not seen, the replica may have lost its seat.
    if (answer instanceof NamesAnswer.Free free && free.view() <= replicas.view) {
      vacancies++;
      orphan |= free.orphan();
    } else if (answer instanceof NamesAnswer.GrantedTo grant && isTrusted(grant.node())) {
      finish(new LookupResult.Reported(grant.node()));
    } else if (answer instanceof NamesAnswer.GrantedTo(NodeId node, int millisLeft, long itsView)) {
      if (proof == Proof.NONE ? !holder.isResponsive(node) : !rpc.isUp(node)) {
        lostHolder = node;
        lapsesAt = Math.min(lapsesAt, rpc.now() + MILLISECONDS.toNanos(millisLeft));
      }
      onNamed(node, itsView <= replicas.view);
    }
    review();
  }

  private boolean isTrusted(NodeId node) {
    return proof == Proof.NONE && !node.equals(rpc.self()) && holder.isResponsive(node);
  }

  private void onNamed(NodeId node, boolean hasItsSeat) {
    if (denied.contains(node)) {
      vacancies += hasItsSeat ? 1 : 0;
      return;
    }
    if (hasItsSeat) {
      namedBySeats.add(node);
    }
    if (!named.contains(node) && (proof != Proof.NONE || node.equals(rpc.self()))) {
      outstanding++;
      var confirm = new NamesQuestion.Confirm(name, proof == Proof.CACHED);
      rpc.askIfRoom(node, live, confirm, answer -> onHolder(node, answer));
    }
    named.add(node);
  }

  private void onHolder(NodeId node, NamesAnswer answer) {
    outstanding--;
    switch (answer) {
      case NamesAnswer.Here(long process) -> finish(new LookupResult.Found(node, process));
      case NamesAnswer.GivenUp(var reason) -> finish(new LookupResult.GivenUp(node, reason));
      case Plain.BUSY -> finish(new LookupResult.Busy(node, false));
      case Plain.SUCCEEDING -> finish(new LookupResult.Busy(node, true));
      case Plain.DORMANT -> finish(new LookupResult.Dormant(node));
      case Plain.NO -> {
        denied.add(node);
        vacancies += Collections.frequency(namedBySeats, node);
      }
      default -> {}
    }
    review();
  }

  private void review() {
    if (vacancies >= replicas.majority) {
      boolean isPrompt = rpc.now() - startedAt < LockHolder.GRANTS_OUTLAST_HOLDS;
      boolean mayBeMoving = !denied.isEmpty() && Keys.isKept(name);
      finish(new LookupResult.Vacant(orphan, isPrompt && !mayBeMoving));
    } else if (outstanding > 0 || done) {
      return;
    } else if (wide || Collections.frequency(named, lostHolder) >= replicas.majority) {
      finish(new LookupResult.Unsure(lostHolder, lapsesAt));
    } else if (!askUpTo(replicas.majority, replicas.responsive())) {
      widen();
    }
  }

  private void finish(LookupResult lookupResult) {
    if (!done) {
      done = true;
      then.accept(lookupResult);
    }
  }
}
