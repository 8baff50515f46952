package dev.troupe.names.keeping;

import dev.troupe.cluster.view.View;
import dev.troupe.names.directory.Directory;
import dev.troupe.names.directory.Resident;
import dev.troupe.names.lock.LockHolder;
import dev.troupe.names.lock.SharedTokens;
import dev.troupe.names.rpc.Asker;
import dev.troupe.names.rpc.JobBacklog;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.NamesQuestion.Load;
import dev.troupe.names.wire.NamesQuestion.Purpose;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts, supervises and stops the kept processes of this node. */
public final class EntityHost {
  /** Two checks in a row with no activity span the idle timeout. */
  private static final int CHECKS_PER_IDLE_TIMEOUT = 2;

  private static final int RESTARTS_AT_ONCE = 256;

  /** No step ends more, however many tasks of the same sweep it happens to run. */
  private static final int GIVEN_UP_AT_ONCE = 256;

  private static final long BETWEEN_OFFERS = Duration.ofSeconds(1).toNanos();

  public final OpenWrites writes;
  public final SharedTokens tokens;
  public final SlowStarts slowStarts;
  public final Aliases aliases;
  final NamesRpc rpc;
  final LockHolder holder;
  final Directory directory;
  final ClusterStability calm;
  final LedgerClient ledgerClient;
  final LedgerReconciler reconciler;
  final HostSelector hostSelector;
  final JobBacklog restarts;
  final JobBacklog givingUp;
  final Rebalancer rebalancer;
  final Successions successions;
  final Inheritances inheritances;
  private final NextOwner nextOwner;
  private final Map<String, EntityKind> kinds = new LinkedHashMap<>();
  private NamesQuestion.Offer offered = new NamesQuestion.Offer(List.of(), true);
  private long nextOffer;
  private boolean draining;
  private volatile boolean isOnlyHost;
  private boolean closing;
  private Duration closingTimeout = Duration.ZERO;
  private boolean isLeaving;

  /** Whether it drains only because the view has it as leaving, which can be taken back. */
  private boolean drainsForTheView;

  /** The activations that are being closed or retired, and have yet to give up their names. */
  int closingActivations;

  /** For {@code workers}, see {@link JobBacklog#recovery}. */
  public EntityHost(
      NamesRpc rpc, LockHolder holder, Directory directory, EntityLedger ledger, Executor workers) {
    this.rpc = rpc;
    this.holder = holder;
    this.directory = directory;
    writes = new OpenWrites(rpc);
    tokens = new SharedTokens(rpc);
    slowStarts = new SlowStarts(rpc::now);
    aliases = new Aliases(directory);
    calm = new ClusterStability(rpc, holder);
    ledgerClient = new LedgerClient(rpc, directory, ledger);
    reconciler = new LedgerReconciler(rpc::now, calm::prevails);
    hostSelector = new HostSelector(rpc, holder);
    restarts = JobBacklog.recovery(rpc, RESTARTS_AT_ONCE, workers);
    givingUp = JobBacklog.recovery(rpc, GIVEN_UP_AT_ONCE, workers);
    rebalancer = new Rebalancer(this);
    successions = new Successions(this);
    inheritances = new Inheritances(this);
    nextOwner = new NextOwner(this);
  }

  public void declare(EntityKind kind) {
    kinds.put(kind.name, kind);
    offer();
    Duration idleTimeout = kind.options.idleTimeout();
    if (idleTimeout != null) {
      stopIdlers(kind, idleTimeout.dividedBy(CHECKS_PER_IDLE_TIMEOUT));
    }
  }

  /** Starts no more processes here. */
  public void stopHosting() {
    draining = true;
    drainsForTheView = false;
    offer();
  }

  /**
   * Hosts nothing from now on. {@code then} runs once all that could be handed over has been. It is
   * told of a problem if some stay only because their hosts are out of reach.
   */
  public void drain(Consumer<Optional<String>> then) {
    stopHosting();
    rebalancer.drain(then);
  }

  /** The same for a lack of cores: see {@link Yield}. Nobody waits for its end. */
  public void beginYielding() {
    stopHosting();
    rebalancer.beginYielding();
  }

  /** While a yield is held, no further process leaves. */
  public void holdYielding(boolean isHeld) {
    rebalancer.holdYielding(isHeld);
  }

  /** Until the drains are taken back, they do not wait for one move to begin the next. */
  public void hurryDrain() {
    rebalancer.hurryDrain();
  }

  /** Takes back the drains, which must all have ended. It hosts again unless it is to leave. */
  public void callOffDrain() {
    drainsForTheView = true;
    followTheView();
  }

  /**
   * Has every process finish its work and stop, since the node is closing. They stay kept, and so
   * are started again on other nodes.
   */
  public void stopAll(Duration timeout) {
    closing = true;
    closingTimeout = timeout;
    stopHosting();
    successions.hastenPredecessors();
    activations().forEach(activation -> rpc.soon(() -> closeIfRunning(activation, timeout)));
  }

  /** Starts a process of this node at once, if it was given up. */
  public void revive(String name) {
    if (directory.get(name) instanceof Activation activation) {
      activation.revive();
    }
  }

  /** Gives the name up as if its lease had run out, so that its resource is made anew. */
  public void reload(String name) {
    if (directory.get(name) instanceof Activation activation) {
      activation.onLost();
    }
  }

  /** Whether this node holds the name, and has its resource. */
  public boolean hasResource(String name) {
    return directory.get(name) instanceof Activation activation
        && activation.hasResource()
        && directory.holds(activation);
  }

  /**
   * Runs {@code then} once the starts that are on their way to the ledger have had an outcome, on
   * every node in reach, since any of them may need this node's disk. Its own come last, so as to
   * include those that it has made meanwhile.
   */
  public void afterStartsAreWritten(Runnable then) {
    List<NodeId> peers = rpc.peers();
    Set<NodeId> awaited = new HashSet<>(peers);
    for (NodeId peer : peers) {
      rpc.ask(
          peer,
          new NamesQuestion.AwaitStarts(),
          _ -> {
            awaited.remove(peer);
            if (awaited.isEmpty()) {
              ledgerClient.afterStarts(then);
            }
          });
    }
  }

  /** Whether no kept process runs here any more, and all their writes have had an outcome. */
  public boolean hasStoppedAll() {
    return closingActivations == 0
        && !ledgerClient.owed.isWorthWaitingFor()
        && writes.haveAllEnded()
        && successions.haveAllEnded()
        && inheritances.haveAllEnded()
        && kinds.values().stream().allMatch(kind -> kind.running() == 0);
  }

  public void onQuestion(Asker asker, NamesQuestion.ToKeeper question) {
    switch (question) {
      case NamesQuestion.Summon(String name, Purpose purpose, boolean live)
          when purpose == Purpose.REVIVE ->
          revive(name, live);
      case NamesQuestion.Summon(String name, Purpose purpose, boolean live) ->
          summon(name, new Activation.Summons(asker, purpose, live));
      case NamesQuestion.Revive revive -> revive(revive);
      case NamesQuestion.Bequest bequest -> nextOwner.onBequest(bequest);
      case NamesQuestion.Hurry(String name) -> {
        if (directory.get(name) instanceof Activation activation) {
          activation.phase.onHurriedBy(asker.node());
        } else if (aliases.activationOf(name) instanceof Activation activation) {
          activation.phase.onHurriedBy(asker.node());
        }
      }
      case NamesQuestion.Dismiss(String name) -> dismiss(name, asker);
      case NamesQuestion.Move(String name, String nextOwner) -> move(name, nextOwner, asker);
      case NamesQuestion.Expect(String name) ->
          successions.onExpect(asker, name, kinds.get(Keys.kind(name)));
      case NamesQuestion.AwaitName(String name, long successor) ->
          successions.onAwaitName(asker, name, successor);
      case NamesQuestion.MakeRoom request -> asker.reply(successions.makeRoom(request));
      case NamesQuestion.Hasten(String name) -> successions.onHasten(asker.node(), name);
      case NamesQuestion.IsCalm(long view) ->
          asker.reply(calm.isSeenHere(view) ? Plain.YES : Plain.NO);
      case NamesQuestion.AwaitStarts _ -> ledgerClient.afterStarts(() -> asker.reply(Plain.YES));
      case NamesQuestion.ListEnded(int shard, String after) ->
          asker.reply(new NamesAnswer.Listed(ledgerClient.owed.list(shard, after)));
      case NamesQuestion.WhichEnded(var starts) ->
          asker.reply(new NamesAnswer.Listed(ledgerClient.owed.among(starts)));
      case NamesQuestion.Offer offer -> onOffer(asker.node(), offer);
    }
  }

  private void onOffer(NodeId peer, NamesQuestion.Offer offer) {
    boolean hadWithdrawn = hostSelector.hasWithdrawn(peer);
    hostSelector.onOffer(peer, offer);
    if (hadWithdrawn && !hostSelector.hasWithdrawn(peer)) {
      rebalancer.onHostingAgain(peer);
    }
  }

  /**
   * @param isConfirmed null unless the process's signals wait to hear that only a use can start it
   *     again
   */
  public void onDeath(
      String name, EntityProcess worker, Reason reason, @Nullable Consumer<Boolean> isConfirmed) {
    if (directory.get(name) instanceof Activation activation && activation.worker() == worker) {
      boolean loss = worker.diedOfLoss(reason);
      if (activation.hasEnded(reason, loss) && !worker.wasDisplaced()) {
        activation.onEnd(isConfirmed);
        return;
      }
      if (worker.wasDisplaced() || worker.isNodeClosing()) {
        activation.onDisplaced();
      } else {
        activation.onDeath(reason, loss);
      }
    }
    if (isConfirmed != null) {
      isConfirmed.accept(false);
    }
  }

  /** A process has begun its stop hook. */
  public void onStopping(String name, EntityProcess worker) {
    if (directory.get(name) instanceof Activation activation && activation.worker() == worker) {
      successions.onStopping(activation, worker);
    }
  }

  /** The idle timeout that a process has set itself has passed. */
  public void onIdle(String name, EntityProcess worker) {
    if (directory.get(name) instanceof Activation activation && activation.worker() == worker) {
      activation.passivate(null);
    }
  }

  public void onView(View view) {
    calm.onView(view);
    rebalancer.onView(view);
    isLeaving = view.leaving().contains(rpc.self().name());
    followTheView();
  }

  private void followTheView() {
    if (isLeaving && !draining) {
      drain(_ -> {});
      drainsForTheView = true;
    } else if (!isLeaving && drainsForTheView) {
      drainsForTheView = false;
      draining = false;
      rebalancer.callOffDrain();
      offer();
    }
  }

  public void onPeerUp(NodeId peer) {
    calm.disturb(); // It may be bringing writes.
    sendOffer(peer);
  }

  public void onPeerDown(NodeId peer) {
    hostSelector.onPeerDown(peer);
    rebalancer.onPeerDown();
  }

  public void tick() {
    hostSelector.tick();
    isOnlyHost = kinds.keySet().stream().anyMatch(hostSelector::isLeftToThisNode);
    calm.tick();
    reconciler.tick();
    rebalancer.tick();
    nextOwner.tick();
    restarts.tick();
    givingUp.tick();
    slowStarts.tick();
    if (offered.canClaim() != holder.canClaim()
        || (rpc.now() >= nextOffer && offered.kinds().stream().anyMatch(this::isStale))) {
      offer();
    }
  }

  public List<String> runningIds(EntityKind kind, int limit) {
    return activations(kind)
        .filter(Activation::isRunning)
        .limit(limit)
        .map(activation -> Keys.id(activation.name()))
        .toList();
  }

  /** Whether that node is in reach, and would take a process of this kind now. */
  public boolean isHostOf(String kind, NodeId node) {
    return hostSelector.hosts(node, kind);
  }

  /** Whether it has a kind that no other node in reach offers, among a majority. Thread-safe. */
  public boolean isOnlyHost() {
    return isOnlyHost;
  }

  boolean isClosing() {
    return closing;
  }

  boolean isDraining() {
    return draining;
  }

  /** A successor has started while this node closes. It has as long as the others had. */
  void closeSoon(Activation activation) {
    rpc.soon(() -> closeIfRunning(activation, closingTimeout));
  }

  Collection<EntityKind> kinds() {
    return kinds.values();
  }

  Stream<Activation> activations() {
    return directory.residents().stream()
        .filter(Activation.class::isInstance)
        .map(Activation.class::cast);
  }

  Stream<Activation> activations(EntityKind kind) {
    return activations().filter(activation -> activation.kind == kind);
  }

  void revive(NamesQuestion.Revive revive) {
    revive.names().forEach(name -> revive(name, false));
  }

  private void revive(String name, boolean live) {
    if (admit(name, kinds.get(Keys.kind(name)), Purpose.REVIVE, live)
        instanceof Activation activation) {
      if (live) {
        activation.onMovingIn();
        directory.hurry(activation);
      }
      activation.doubt();
    }
  }

  /**
   * The name's resident. If it has none and may be hosted here, a new activation begins to claim
   * it.
   */
  private @Nullable Resident admit(
      String name, @Nullable EntityKind kind, Purpose purpose, boolean live) {
    Resident resident = directory.get(name);
    if (resident != null || kind == null || draining) {
      return resident;
    }
    var activation = new Activation(this, kind, name);
    if (purpose != Purpose.LOCATE) {
      slowStarts.expect(activation);
    }
    directory.admit(activation, live);
    return activation;
  }

  private void summon(String name, Activation.Summons summons) {
    EntityKind kind = kinds.get(Keys.kind(name));
    if (summons.purpose() == Purpose.LOCATE && (kind == null || kind.resources == null)) {
      summons.asker().reply(Plain.UNSURE);
      return;
    }
    Resident resident = admit(name, kind, summons.purpose(), summons.live());
    if (!(resident instanceof Activation activation)) {
      if (resident instanceof Eraser eraser && summons.purpose() == Purpose.USE) {
        eraser.onWantedBy(summons.asker()); // First, since the reply ends the asker's wait.
      }
      summons.asker().reply(Plain.UNSURE);
    } else if (summons.purpose() == Purpose.LOCATE && activation.hasResource()) {
      summons.asker().reply(directory.holds(activation) ? Plain.YES : Plain.UNSURE);
    } else {
      activation.summon(summons);
      if (summons.live()) {
        directory.hurry(activation);
      }
    }
  }

  private void move(String name, String to, Asker asker) {
    NodeId nextOwner = rpc.reachable(to);
    if (!(directory.get(name) instanceof Activation activation) || !activation.isRunning()) {
      asker.reply(Plain.UNSURE);
    } else if (rpc.self().equals(nextOwner)) {
      asker.reply(Plain.YES);
    } else if (nextOwner == null || !hostSelector.hosts(nextOwner, activation.kind.name)) {
      asker.reply(Plain.NO);
    } else if (!activation.mayMove()) {
      asker.reply(Plain.UNSURE);
    } else {
      activation.moveExactlyTo(nextOwner, moved -> asker.reply(moved ? Plain.YES : Plain.UNSURE));
    }
  }

  private void dismiss(String name, Asker asker) {
    Resident resident = directory.get(name);
    if (resident == null) {
      directory.admit(new Eraser(this, name, asker), true);
    } else if (resident instanceof Activation activation && activation.mayLeave()) {
      // A start that comes between the question and its answer may be the later request.
      int starts = activation.startsAsked();
      asker.isStillWaiting(
          waiting -> dismiss(activation, asker, waiting && activation.startsAsked() == starts));
    } else {
      asker.reply(Plain.UNSURE);
    }
  }

  private static void dismiss(Activation activation, Asker asker, boolean waiting) {
    if (waiting && activation.mayLeave()) {
      NamesAnswer stopped = activation.isKept() && !activation.isGivenUp() ? Plain.YES : Plain.NO;
      activation.dismiss(done -> asker.reply(done ? stopped : Plain.UNSURE));
    } else {
      asker.reply(Plain.UNSURE);
    }
  }

  private void stopIdlers(EntityKind kind, Duration period) {
    activations(kind)
        .filter(EntityHost::isIdle)
        .forEach(activation -> rpc.soon(() -> stopIfUnused(activation)));
    kind.givenUp.keySet().forEach(id -> rpc.soon(() -> forgetIfUnused(kind, id)));
    rpc.after(period, () -> stopIdlers(kind, period));
  }

  private static void closeIfRunning(Activation activation, Duration timeout) {
    if (activation.isKept() && activation.mayLeave()) {
      activation.close(timeout);
    } else if (activation.hasResource() && activation.mayLeave()) {
      activation.onLost();
    }
  }

  /** That also forgets its rests, so it waits for as long as the longest of those. */
  private void forgetIfUnused(EntityKind kind, String id) {
    if (directory.get(Keys.kept(kind.name, id)) instanceof Activation activation
        && activation.isUnusedAfterRest(Clock.nanos(kind.options.rest().max()))) {
      activation.retire();
    }
  }

  private static void stopIfUnused(Activation activation) {
    activation.passivate(Reason.SHUTDOWN);
  }

  private static boolean isIdle(Activation activation) {
    EntityProcess worker = activation.worker();
    return activation.isRunning()
        && worker != null
        && worker.countIdleness() > CHECKS_PER_IDLE_TIMEOUT;
  }

  private void offer() {
    List<Load> loads =
        draining
            ? List.of()
            : kinds.values().stream().map(kind -> new Load(kind.name, kind.running())).toList();
    offered = new NamesQuestion.Offer(loads, holder.canClaim());
    nextOffer = rpc.now() + BETWEEN_OFFERS;
    hostSelector.onOffer(rpc.self(), offered);
    rpc.peers().stream().filter(peer -> !peer.equals(rpc.self())).forEach(this::sendOffer);
  }

  private void sendOffer(NodeId peer) {
    rpc.tell(peer, offered);
  }

  private boolean isStale(Load load) {
    EntityKind kind = kinds.get(load.kind());
    return kind != null && Math.abs(kind.running() - load.count()) > load.count() / 64;
  }
}
