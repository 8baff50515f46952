package dev.troupe.names.keeping;

import dev.troupe.cluster.view.View;
import dev.troupe.names.directory.Directory;
import dev.troupe.names.directory.Resident;
import dev.troupe.names.lock.Holder;
import dev.troupe.names.lock.SharedTokens;
import dev.troupe.names.site.Asker;
import dev.troupe.names.site.Backlog;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Question.Load;
import dev.troupe.names.wire.Question.Purpose;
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
public final class Keeper {
  /** Two checks in a row with no activity span the idle timeout. */
  private static final int CHECKS_PER_IDLE_TIMEOUT = 2;

  private static final int RESTARTS_AT_ONCE = 256;

  /** No step ends more, however many tasks of the same sweep it happens to run. */
  private static final int GIVEN_UP_AT_ONCE = 256;

  private static final long BETWEEN_OFFERS = Duration.ofSeconds(1).toNanos();

  public final OpenWrites writes;
  public final SharedTokens tokens;
  public final Latecomers latecomers;
  public final Aliases aliases;
  final Site site;
  final Holder holder;
  final Directory directory;
  final Calm calm;
  final Bookkeeper bookkeeper;
  final Reviewer reviewer;
  final Market market;
  final Backlog restarts;
  final Backlog givingUp;
  final Mover mover;
  final Successions successions;
  private final Heir heir;
  private final Map<String, Kind> kinds = new LinkedHashMap<>();
  private Question.Offer offered = new Question.Offer(List.of(), true);
  private long nextOffer;
  private boolean draining;
  private volatile boolean isOnlyHost;
  private boolean closing;
  private Duration closingTimeout = Duration.ZERO;
  private boolean isLeaving;

  /** Whether it drains only because the view has it as leaving, which can be taken back. */
  private boolean drainsForTheView;

  /** The wards that are being closed, and have yet to give up their names. */
  int closingWards;

  /** For {@code workers}, see {@link Backlog#recovery}. */
  public Keeper(Site site, Holder holder, Directory directory, Ledger ledger, Executor workers) {
    this.site = site;
    this.holder = holder;
    this.directory = directory;
    writes = new OpenWrites(site);
    tokens = new SharedTokens(site);
    latecomers = new Latecomers(site::now);
    aliases = new Aliases(directory);
    calm = new Calm(site, holder);
    bookkeeper = new Bookkeeper(site, directory, ledger);
    reviewer = new Reviewer(site::now, calm::prevails);
    market = new Market(site, holder);
    restarts = Backlog.recovery(site, RESTARTS_AT_ONCE, workers);
    givingUp = Backlog.recovery(site, GIVEN_UP_AT_ONCE, workers);
    mover = new Mover(this);
    successions = new Successions(this);
    heir = new Heir(this);
  }

  public void declare(Kind kind) {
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
    mover.drain(then);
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
    wards().forEach(ward -> site.soon(() -> closeIfRunning(ward, timeout)));
  }

  /** Starts a process of this node at once, if it was given up. */
  public void revive(String name) {
    if (directory.get(name) instanceof Ward ward) {
      ward.revive();
    }
  }

  /** Whether this node holds the name, and has its resource. */
  public boolean hasResource(String name) {
    return directory.get(name) instanceof Ward ward && ward.hasResource() && directory.holds(ward);
  }

  /**
   * Runs {@code then} once the starts that are on their way to the ledger have had an outcome, on
   * every node in reach, since any of them may need this node's disk. Its own come last, so as to
   * include those that it has made meanwhile.
   */
  public void afterStartsAreWritten(Runnable then) {
    List<NodeId> peers = site.peers();
    Set<NodeId> awaited = new HashSet<>(peers);
    for (NodeId peer : peers) {
      site.ask(
          peer,
          new Question.AwaitStarts(),
          _ -> {
            awaited.remove(peer);
            if (awaited.isEmpty()) {
              bookkeeper.afterStarts(then);
            }
          });
    }
  }

  /** Whether no kept process runs here any more, and all their writes have had an outcome. */
  public boolean hasStoppedAll() {
    return closingWards == 0
        && writes.haveAllEnded()
        && successions.haveAllEnded()
        && kinds.values().stream().allMatch(kind -> kind.running() == 0);
  }

  public void onQuestion(Asker asker, Question.ToKeeper question) {
    switch (question) {
      case Question.Summon(String name, Purpose purpose, boolean live)
          when purpose == Purpose.REVIVE ->
          revive(name, live);
      case Question.Summon(String name, Purpose purpose, boolean live) ->
          summon(name, new Ward.Summons(asker, purpose, live));
      case Question.Revive revive -> revive(revive);
      case Question.Bequest bequest -> heir.onBequest(bequest);
      case Question.Hurry(String name) -> {
        if (directory.get(name) instanceof Ward ward) {
          ward.phase.onHurriedBy(asker.node());
        } else if (aliases.wardOf(name) instanceof Ward ward) {
          ward.phase.onHurriedBy(asker.node());
        }
      }
      case Question.Dismiss(String name) -> dismiss(name, asker);
      case Question.Move(String name, String heir) -> move(name, heir, asker);
      case Question.Expect(String name) ->
          successions.onExpect(asker, name, kinds.get(Keys.kind(name)));
      case Question.AwaitName(String name) -> successions.onAwaitName(asker, name);
      case Question.IsCalm(long view) -> asker.reply(calm.isSeenHere(view) ? Plain.YES : Plain.NO);
      case Question.AwaitStarts _ -> bookkeeper.afterStarts(() -> asker.reply(Plain.YES));
      case Question.Offer offer -> market.onOffer(asker.node(), offer);
    }
  }

  public void onDeath(String name, Worker worker, Reason reason) {
    if (directory.get(name) instanceof Ward ward && ward.worker() == worker) {
      if (worker.wasDisplaced()) {
        ward.onDisplaced();
      } else {
        ward.onDeath(reason, worker.diedOfLoss(reason));
      }
    }
  }

  /** A process has begun its stop hook. */
  public void onStopping(String name, Worker worker) {
    if (directory.get(name) instanceof Ward ward && ward.worker() == worker) {
      successions.onStopping(ward, worker);
    }
  }

  /** The idle timeout that a process has set itself has passed. */
  public void onIdle(String name, Worker worker) {
    if (directory.get(name) instanceof Ward ward && ward.worker() == worker) {
      ward.passivate(null);
    }
  }

  public void onView(View view) {
    calm.onView(view);
    mover.onView(view);
    isLeaving = view.leaving().contains(site.self().name());
    followTheView();
  }

  private void followTheView() {
    if (isLeaving && !draining) {
      drain(_ -> {});
      drainsForTheView = true;
    } else if (!isLeaving && drainsForTheView) {
      drainsForTheView = false;
      draining = false;
      mover.callOffDrain();
      offer();
    }
  }

  public void onPeerUp(NodeId peer) {
    calm.disturb(); // It may be bringing writes.
    sendOffer(peer);
  }

  public void onPeerDown(NodeId peer) {
    market.onPeerDown(peer);
    mover.onPeerDown();
  }

  public void tick() {
    market.tick();
    isOnlyHost = kinds.keySet().stream().anyMatch(market::isLeftToThisNode);
    calm.tick();
    reviewer.tick();
    mover.tick();
    heir.tick();
    restarts.tick();
    givingUp.tick();
    latecomers.tick();
    if (offered.canClaim() != holder.canClaim()
        || (site.now() >= nextOffer && offered.kinds().stream().anyMatch(this::isStale))) {
      offer();
    }
  }

  public List<String> runningIds(Kind kind, int limit) {
    return wards(kind)
        .filter(Ward::isRunning)
        .limit(limit)
        .map(ward -> Keys.id(ward.name()))
        .toList();
  }

  /** Whether that node is in reach, and would take a process of this kind now. */
  public boolean isHostOf(String kind, NodeId node) {
    return market.hosts(node, kind);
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
  void closeSoon(Ward ward) {
    site.soon(() -> closeIfRunning(ward, closingTimeout));
  }

  Collection<Kind> kinds() {
    return kinds.values();
  }

  Stream<Ward> wards() {
    return directory.residents().stream().filter(Ward.class::isInstance).map(Ward.class::cast);
  }

  Stream<Ward> wards(Kind kind) {
    return wards().filter(ward -> ward.kind == kind);
  }

  void revive(Question.Revive revive) {
    revive.names().forEach(name -> revive(name, false));
  }

  private void revive(String name, boolean live) {
    if (admit(name, kinds.get(Keys.kind(name)), Purpose.REVIVE, live) instanceof Ward ward) {
      if (live) {
        ward.onMovingIn();
        directory.hurry(ward);
      }
      ward.doubtIfDormant();
    }
  }

  /** The name's resident. If it has none and may be hosted here, a new ward begins to claim it. */
  private @Nullable Resident admit(
      String name, @Nullable Kind kind, Purpose purpose, boolean live) {
    Resident resident = directory.get(name);
    if (resident != null || kind == null || draining) {
      return resident;
    }
    var ward = new Ward(this, kind, name);
    if (purpose != Purpose.LOCATE) {
      latecomers.expect(ward);
    }
    directory.admit(ward, live);
    return ward;
  }

  private void summon(String name, Ward.Summons summons) {
    Kind kind = kinds.get(Keys.kind(name));
    if (summons.purpose() == Purpose.LOCATE && (kind == null || kind.resources == null)) {
      summons.asker().reply(Plain.UNSURE);
      return;
    }
    Resident resident = admit(name, kind, summons.purpose(), summons.live());
    if (!(resident instanceof Ward ward)) {
      if (resident instanceof Eraser eraser && summons.purpose() == Purpose.USE) {
        eraser.onWantedBy(summons.asker()); // First, since the reply ends the asker's wait.
      }
      summons.asker().reply(Plain.UNSURE);
    } else if (summons.purpose() == Purpose.LOCATE && ward.hasResource()) {
      summons.asker().reply(directory.holds(ward) ? Plain.YES : Plain.UNSURE);
    } else {
      ward.summon(summons);
      if (summons.live()) {
        directory.hurry(ward);
      }
    }
  }

  private void move(String name, String to, Asker asker) {
    NodeId heir = site.reachable(to);
    if (!(directory.get(name) instanceof Ward ward) || !ward.isRunning()) {
      asker.reply(Plain.UNSURE);
    } else if (site.self().equals(heir)) {
      asker.reply(Plain.YES);
    } else if (heir == null || !market.hosts(heir, ward.kind.name)) {
      asker.reply(Plain.NO);
    } else if (!ward.mayMove()) {
      asker.reply(Plain.UNSURE);
    } else {
      ward.moveExactlyTo(heir, moved -> asker.reply(moved ? Plain.YES : Plain.UNSURE));
    }
  }

  private void dismiss(String name, Asker asker) {
    Resident resident = directory.get(name);
    if (resident == null) {
      directory.admit(new Eraser(this, name, asker), true);
    } else if (resident instanceof Ward ward && ward.mayLeave()) {
      // A start that comes between the question and its answer may be the later request.
      int starts = ward.startsAsked();
      asker.isStillWaiting(
          waiting -> dismiss(ward, asker, waiting && ward.startsAsked() == starts));
    } else {
      asker.reply(Plain.UNSURE);
    }
  }

  private static void dismiss(Ward ward, Asker asker, boolean waiting) {
    if (waiting && ward.mayLeave()) {
      Answer stopped = ward.isKept() && !ward.isGivenUp() ? Plain.YES : Plain.NO;
      ward.dismiss(done -> asker.reply(done ? stopped : Plain.UNSURE));
    } else {
      asker.reply(Plain.UNSURE);
    }
  }

  private void stopIdlers(Kind kind, Duration period) {
    wards(kind).filter(Keeper::isIdle).forEach(ward -> site.soon(() -> stopIfUnused(ward)));
    kind.givenUp.keySet().forEach(id -> site.soon(() -> forgetIfUnused(kind, id)));
    site.after(period, () -> stopIdlers(kind, period));
  }

  private static void closeIfRunning(Ward ward, Duration timeout) {
    if (ward.isKept() && ward.mayLeave()) {
      ward.close(timeout);
    } else if (ward.hasResource() && ward.mayLeave()) {
      ward.onLost();
    }
  }

  /** That also forgets its rests, so it waits for as long as the longest of those. */
  private void forgetIfUnused(Kind kind, String id) {
    if (directory.get(Keys.kept(kind.name, id)) instanceof Ward ward
        && ward.isUnusedAfterRest(Clock.nanos(kind.options.rest().max()))) {
      ward.retire();
    }
  }

  private static void stopIfUnused(Ward ward) {
    ward.passivate(Reason.SHUTDOWN);
  }

  private static boolean isIdle(Ward ward) {
    Worker worker = ward.worker();
    return ward.isRunning() && worker != null && worker.countIdleness() > CHECKS_PER_IDLE_TIMEOUT;
  }

  private void offer() {
    List<Load> loads =
        draining
            ? List.of()
            : kinds.values().stream().map(kind -> new Load(kind.name, kind.running())).toList();
    offered = new Question.Offer(loads, holder.canClaim());
    nextOffer = site.now() + BETWEEN_OFFERS;
    market.onOffer(site.self(), offered);
    site.peers().stream().filter(peer -> !peer.equals(site.self())).forEach(this::sendOffer);
  }

  private void sendOffer(NodeId peer) {
    site.tell(peer, offered);
  }

  private boolean isStale(Load load) {
    Kind kind = kinds.get(load.kind());
    return kind != null && Math.abs(kind.running() - load.count()) > load.count() / 64;
  }
}
