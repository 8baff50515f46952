package dev.troupe.names.simulation.node;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.processes.History;
import dev.troupe.cluster.simulation.processes.Message;
import dev.troupe.cluster.simulation.processes.Participant;
import dev.troupe.cluster.simulation.processes.Population;
import dev.troupe.cluster.simulation.processes.World;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Named;
import dev.troupe.names.route.Route;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.names.wire.Keys;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An application on whole nodes. Its processes send and call by name and by pid, and watch both,
 * while kept processes are moved, drained, passivated, stopped and killed. The {@link History}
 * holds what they see to P1, P2 and P3. On any side of a fault that has a majority of a name's
 * replicas, nothing sent by that name may be lost, while the fault lasts, and no look-up may wait
 * for slow code for much more than a second.
 */
public final class NodeScenario implements Scenario, World {
  /** Kept processes that write to others. */
  private static final String ROOM = "room";

  /** Kept processes that only answer, and are passivated by the runtime. */
  private static final String TWIN = "twin";

  /** The same, but they passivate themselves. */
  private static final String CART = "cart";

  private static final List<String> KEPT =
      List.of("room/0", "room/1", "room/2", "room/3", "twin/0", "twin/1", "cart/0", "cart/1");
  private static final List<String> REGISTERED = List.of("desk-0", "desk-1", "desk-2");

  private static final KeepAliveOptions OPTIONS =
      KeepAliveOptions.DEFAULT.withRestartLimit(new RestartLimit(1000, Duration.ofSeconds(1)));

  /** The time that a side has to recover from a change, as the promise of progress gives it. */
  private static final long TO_RECOVER = Duration.ofSeconds(8).toNanos();

  /** A try, and the round trips before and after it. */
  private static final Duration TO_FIND = NamesTiming.TRY.plusMillis(500);

  private final Simulation simulation;
  private final boolean strands;
  private final SimulatedCluster cluster;
  private final History history;
  private final Population population;
  private final SteadySides sides;
  private final Duration idleTimeout;
  private final Duration stopTimeout;
  private final SlowCode slowCode;
  private final @Nullable MoveFaults moveFaults;
  private final @Nullable LastingFaults lastingFaults;
  private final Map<String, Long> killedAt = new HashMap<>();
  private @Nullable SimulatedNode draining;
  private boolean healed;
  private boolean recovered;

  /** A scenario for one simulation. */
  public NodeScenario(Simulation simulation) {
    this(simulation, false);
  }

  /**
   * The same, but one node at a time is {@linkplain LastingFaults#stranding stranded}, and holders
   * watch all who write to them. That is when a loss must be told to a holder that was never found.
   */
  public static NodeScenario stranded(Simulation simulation) {
    return new NodeScenario(simulation, true);
  }

  private NodeScenario(Simulation simulation, boolean strands) {
    this.simulation = simulation;
    this.strands = strands;
    var repairAfter = Duration.ofSeconds(simulation.pick(List.of(5, 20, 60)));
    cluster = new SimulatedCluster(simulation, repairAfter, this::startApplication);
    history = new History(simulation, this);
    population =
        new Population(
            history, (node, pace) -> new Visitor(history, node, pace, simulation.pick(REGISTERED)));
    sides = new SteadySides(simulation, history.reachability());
    idleTimeout = Duration.ofMillis(simulation.pick(List.of(20, 100, 1_000)));
    if (strands) {
      lastingFaults = LastingFaults.stranding(simulation);
    } else {
      lastingFaults = simulation.random().nextInt(4) == 0 ? new LastingFaults(simulation) : null;
    }
    stopTimeout = Duration.ofSeconds(simulation.pick(List.of(16, 30)));
    slowCode = new SlowCode(simulation);
    moveFaults = lastingFaults == null ? new MoveFaults(simulation) : null;
  }

  private void startApplication(WholeNode node) {
    SimulatedNode here = node.simulated();
    node.cluster().register(Message.class);
    var names = node.names();
    var options = OPTIONS.withStopTimeout(stopTimeout);
    names.keepAlive(ROOM, id -> entity(here, ROOM, id), options);
    names.keepAlive(TWIN, id -> entity(here, TWIN, id), options.withIdleTimeout(idleTimeout));
    names.keepAlive(CART, id -> entity(here, CART, id), options);
  }

  /** The rooms are each other's friends in pairs, and those of the other kinds. */
  private Entity entity(SimulatedNode node, String kind, String id) {
    return new Entity(
        history,
        node,
        Keys.kept(kind, id),
        Keys.kept(ROOM, String.valueOf(Integer.parseInt(id) ^ 1)),
        slowCode,
        kind.equals(ROOM) ? population.pace() : null,
        kind.equals(CART) ? idleTimeout : null);
  }

  @Override
  public void boot(SimulatedNode node) {
    cluster.boot(node);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    cluster.onCrash(node);
  }

  @Override
  public void startLoad() {
    cluster.startLoad();
    population.start();
    if (lastingFaults != null) {
      lastingFaults.start();
    }
    sometimes(Duration.ofMillis(simulation.pick(List.of(200, 2_000))), this::move);
    sometimes(Duration.ofSeconds(5), this::stop);
    sometimes(Duration.ofSeconds(10), this::kill);
    sometimes(Duration.ofMillis(500), this::lookUp);
  }

  @Override
  public void checkSafety() {
    cluster.checkSafety();
  }

  @Override
  public void onHealed() {
    healed = true;
    slowCode.end();
    if (moveFaults != null) {
      moveFaults.end();
    }
    if (lastingFaults != null) {
      lastingFaults.end();
    }
    cluster.onHealed();
  }

  /** The load goes on until the cluster has been whole for long enough to be held to account. */
  @Override
  public void checkProgress() {
    cluster.checkProgress();
    if (!recovered) {
      recovered = true;
      population.onHealed();
    }
    population.checkJudged(Duration.ofNanos(TO_RECOVER).plusSeconds(2));
  }

  @Override
  public Duration patience() {
    return cluster.patience().plusSeconds(30);
  }

  /** Beside lasting faults come only those that excuse nothing. */
  @Override
  public Set<Fault> faults() {
    return lastingFaults == null
        ? cluster.faults()
        : EnumSet.of(Fault.RESET, Fault.CLOCK_DRIFT, Fault.SLOW_DISK);
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return cluster.mayLoseDisk(machine);
  }

  /** One node at a time hands over its kept processes or is closed, and then restarts or leaves. */
  @Override
  public void drain(SimulatedNode node) {
    if (draining == null || !draining.isRunning()) {
      draining = node;
      if (simulation.random().nextInt(3) == 0) {
        node.execute(() -> close(node));
        return;
      }
      Duration lingering = Duration.ofMillis(simulation.random().nextInt(20_000));
      node.execute(
          () ->
              simulation.then(
                  WholeNode.of(node).drain(), _ -> simulation.after(lingering, () -> go(node))));
    }
  }

  @Override
  public @Nullable String anyName() {
    int choice = simulation.random().nextInt(10);
    return choice < 6 ? simulation.pick(KEPT) : choice < 8 ? simulation.pick(REGISTERED) : null;
  }

  @Override
  public boolean holdersWatchTheirSenders() {
    return strands;
  }

  @Override
  public Named<Message> named(SimulatedNode user, String name) {
    WholeNode node = WholeNode.of(user);
    return KEPT.contains(name)
        ? node.kept(Keys.kind(name), Keys.id(name))
        : node.names().name(name, Message.class);
  }

  @Override
  public @Nullable Pid<?> cachedHolder(SimulatedNode user, String name) {
    return ((Route<?>) named(user, name)).cachedHolder();
  }

  @Override
  public boolean mustHaveWorked(SimulatedNode sender, String name, long sentAt) {
    return killedAt.getOrDefault(name, Long.MIN_VALUE) < sentAt - TO_RECOVER
        && isInWorkingOrder(sender, name, sentAt);
  }

  @Override
  public boolean mayComeBackAtOnce(SimulatedNode sender, String name, long sentAt) {
    return REGISTERED.contains(name) && !mustHaveWorked(sender, name, sentAt);
  }

  private boolean isInWorkingOrder(SimulatedNode sender, String name, long sentAt) {
    long from = sentAt - TO_RECOVER;
    List<SimulatedNode> side = sides.sideSince(sender, from);
    var counting = side.stream().filter(node -> sides.mustCountSince(node, from)).toList();
    String key = KEPT.contains(name) ? name : Keys.kept("", name);
    if (!hasMajority(counting, sides.seatsAt(sender, key, sentAt), sentAt)) {
      return false;
    }
    if (KEPT.contains(name)) {
      return side.size() > 1 || sender != draining;
    }
    Participant holder = history.holder(name);
    return holder != null && holder.hasHeldItsNameSince(sentAt) && side.contains(holder.node());
  }

  @Override
  public boolean mustHaveHadNoHolder(
      SimulatedNode sender, String name, long sentAt, long from, long to) {
    List<SimulatedNode> side = sides.sideSince(sender, sentAt - TO_RECOVER);
    String key = KEPT.contains(name) ? name : Keys.kept("", name);
    return !side.isEmpty() && !sides.allowsAHolder(side, key, from, to);
  }

  /** A node that has lost its disk may not vote until it is ready, which can take an operator. */
  private static boolean hasMajority(List<SimulatedNode> side, List<String> seats, long time) {
    var voting = side.stream().filter(node -> WholeNode.of(node).wasReadyAt(time));
    return 2 * voting.filter(node -> seats.contains(node.id().name())).count() > seats.size();
  }

  private void close(SimulatedNode node) {
    long began = simulation.now();
    List<Participant> kept =
        KEPT.stream()
            .map(history::holder)
            .filter(holder -> holder != null && holder.node() == node)
            .filter(holder -> holder.hasHeldItsNameSince(began))
            .toList();
    simulation.then(
        WholeNode.of(node).stopKeptProcesses(),
        _ -> {
          kept.forEach(this::checkStopHook);
          simulation.after(Duration.ofMillis(1), () -> go(node));
        });
  }

  private void checkStopHook(Participant holder) {
    simulation.count("kept processes closed with their node");
    check(holder.hasHadItsStopHook(), "P1: %s was closed without its stop hook", holder);
  }

  private void go(SimulatedNode drained) {
    simulation.count("nodes drained");
    if (drained.isRunning() && !healed && simulation.random().nextBoolean()) {
      cluster.drain(drained);
    }
    if (drained.isRunning()) {
      drained.machine().kill();
      drained.machine().start();
    }
  }

  private void sometimes(Duration meanGap, BiConsumer<WholeNode, String> action) {
    simulation.every(
        meanGap,
        () -> {
          if (!simulation.nodes().isEmpty()) {
            SimulatedNode node = simulation.pick(simulation.nodes());
            node.execute(() -> action.accept(WholeNode.of(node), simulation.pick(KEPT)));
          }
        });
  }

  private void move(WholeNode from, String name) {
    Machine nextOwner = simulation.pick(simulation.machines());
    if (moveFaults != null
        && simulation.random().nextInt(10) == 0
        && history.holder(name) instanceof Participant holder
        && slowCode.orderSlowHook(name)) {
      moveFaults.aimAt(holder.node().machine(), nextOwner);
    }
    var _ = from.kept(Keys.kind(name), Keys.id(name)).moveTo(nextOwner.name());
  }

  /** The invariant of addressing: no application code keeps a pid from being found. */
  private void lookUp(WholeNode from, String name) {
    long began = simulation.now();
    var found = from.kept(Keys.kind(name), Keys.id(name)).reach();
    simulation.after(
        TO_FIND,
        () -> {
          if (isInWorkingOrder(from.simulated(), name, began)) {
            simulation.count("look-ups that were due");
            check(found.isDone(), "progress: %s has not found %s in %s", from, name, TO_FIND);
          }
        });
  }

  private void stop(WholeNode from, String name) {
    var _ = from.kept(Keys.kind(name), Keys.id(name)).stop();
  }

  /** On its own node, so that the time of the kill is known. */
  private void kill(WholeNode unused, String name) {
    Participant holder = history.holder(name);
    if (holder != null) {
      SimulatedNode host = holder.node();
      host.execute(
          () -> {
            killedAt.put(name, simulation.now());
            Script<Object> killer = self -> watchAndKill(self, holder, name);
            WholeNode.of(host).processes().spawn(killer);
          });
    }
  }

  /** The monitor keeps its place ahead of the kill. A young process has had no last try. */
  private void watchAndKill(Context<Object> self, Participant holder, String name) {
    SimulatedNode host = holder.node();
    long began = simulation.now();
    boolean wasAlive = holder.isAlive();
    var _ = self.monitor(named(host, name));
    self.processes().kill(holder.pidOn(host));
    var signal = self.receiveSignal(_ -> true, Duration.ofSeconds(5));
    killedAt.put(name, simulation.now());
    if (isInWorkingOrder(host, name, began)
        && wasAlive
        && holder.wasKilledWithin(Duration.ofSeconds(5))) {
      simulation.count("kills behind a monitor of the name");
      simulation.guard(
          () ->
              check(
                  signal.orElse(null) instanceof Down down && down.reason() == Reason.KILLED,
                  "P2: a monitor of the name of %s got %s, and not its maker's kill",
                  holder,
                  signal));
    }
  }
}
