package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;
import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.MembershipScenario;
import dev.troupe.cluster.simulation.membership.Tenants;
import dev.troupe.cluster.view.Group;
import dev.troupe.process.NodeId;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.service.StateHandover;
import dev.troupe.state.service.StateService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A zone is cut off and goes on acknowledging writes, while an orchestrator starts its nodes again
 * on other machines, before or after the cluster has removed them. Some of the old nodes restart
 * meanwhile. The old machines are discarded as soon as their nodes exit. In the end every home must
 * have each acknowledged add, and none that its own node was acknowledged to have removed.
 */
public final class ReplacedZoneScenario implements Scenario {
  /** Three in each zone, so that one zone can acknowledge a write. */
  static final int MACHINES = 9;

  private static final Duration TO_ADMIT = Duration.ofSeconds(8);

  private final Simulation simulation;
  private final AgreedSeats seats;
  private final StateCluster state;
  private final MembershipScenario membership;
  private final List<Scenario> layers;
  private final Map<String, Set<Integer>> mustStay = new HashMap<>();
  private final Set<Integer> mustBeGone = new TreeSet<>();
  private final List<Machine> originals = new ArrayList<>();
  private int lastElement;
  private long lastReplacedAt;
  private boolean healed;
  private Damage cut = () -> {};
  private @Nullable CompletableFuture<?> survey;

  /** For one simulation, in half of which silent nodes are soon removed. */
  public ReplacedZoneScenario(Simulation simulation) {
    this(simulation, Duration.ofSeconds(simulation.random().nextBoolean() ? 5 : 60));
  }

  ReplacedZoneScenario(Simulation simulation, Duration repairAfter) {
    this.simulation = simulation;
    var setup =
        new MembershipScenario.Setup(StateCluster.SHARDS, repairAfter, Duration.ofMillis(1), true);
    membership = new MembershipScenario(simulation, setup, new SharedState());
    seats = new AgreedSeats(simulation, membership.history());
    state = new StateCluster(simulation, Group.HOMES, seats);
    layers = List.of(state, membership);
    SetWorkload.KEYS.forEach(key -> mustStay.put(key, new TreeSet<>()));
  }

  @Override
  public void boot(SimulatedNode node) {
    layers.forEach(layer -> layer.boot(node));
  }

  @Override
  public void onCrash(SimulatedNode node) {
    layers.forEach(layer -> layer.onCrash(node));
  }

  /** A crash of an old machine's node is the loss of its disk, and three of those are too many. */
  @Override
  public Set<Fault> faults() {
    return EnumSet.of(Fault.RESET, Fault.CLOCK_DRIFT);
  }

  @Override
  public void startLoad() {
    while (simulation.machines().size() < MACHINES) {
      simulation.join();
    }
    simulation.every(Duration.ofMillis(100), this::write);
    simulation.after(Duration.ofSeconds(20), this::cutOffAZone);
  }

  private void write() {
    if (healed) {
      return;
    }
    SimulatedNode node = simulation.pick(simulation.nodes());
    String key = simulation.pick(SetWorkload.KEYS);
    int element = ++lastElement;
    boolean staysAdded = simulation.random().nextInt(4) > 0;
    SharedSet<Integer> set = StateCluster.state(node).set(key, Integer.class);
    Runnable afterAdd =
        () -> {
          simulation.count(node.machine().isReplaced() ? "adds on replaced nodes" : "other adds");
          if (staysAdded) {
            requireNonNull(mustStay.get(key)).add(element);
          } else {
            set.remove(element).thenRun(() -> mustBeGone.add(element));
          }
        };
    node.execute(() -> set.add(element).thenRun(afterAdd));
  }

  /** Only a cluster that has got over the last loss of a zone can bear the next. */
  private void cutOffAZone() {
    if (healed) {
      return;
    }
    if (!isAtRest()) {
      simulation.after(Duration.ofSeconds(1), this::cutOffAZone);
      return;
    }
    String name = simulation.pick(simulation.machines()).zone();
    List<Machine> zone =
        simulation.machines().stream().filter(machine -> machine.zone().equals(name)).toList();
    simulation.count("zones cut off");
    Damage isolation = simulation.network().isolate(zone.toArray(Machine[]::new));
    cut = isolation;
    int lastingMillis = simulation.random().nextInt(10_000, 40_000);
    for (Machine machine : zone) {
      var delay =
          Duration.ofMillis(simulation.random().nextInt(lastingMillis - (int) TO_ADMIT.toMillis()));
      if (simulation.random().nextInt(8) > 0) {
        simulation.after(delay, () -> replace(machine));
      }
    }
    simulation.after(Duration.ofMillis(lastingMillis), isolation::heal);
    simulation.after(Duration.ofMillis(lastingMillis + 5_000L), this::cutOffAZone);
  }

  private void replace(Machine original) {
    if (!healed && !original.isRetired()) {
      originals.add(original);
      lastReplacedAt = simulation.now();
      Machine successor = simulation.replace(original);
      if (simulation.random().nextBoolean()) {
        successor.restoreSnapshotOf(original);
      }
      successor.start();
      if (simulation.random().nextInt(3) == 0) {
        simulation.after(Duration.ofSeconds(7), () -> restart(original, successor));
      }
    }
  }

  /** Before its successor is a member, a new start would contend with that for the name. */
  private void restart(Machine original, Machine successor) {
    if (!healed
        && original.isRunning()
        && successor.isRunning()
        && successor.node().view().isPresent()) {
      simulation.count("replaced nodes restarted");
      original.restartAlthoughReplaced();
    }
  }

  private boolean isAtRest() {
    return seats.isSteady()
        && seats.view().unconfirmed().isEmpty()
        && originals.stream().noneMatch(machine -> machine.isRunning() || machine.runsAlias());
  }

  @Override
  public void onHealed() {
    healed = true;
    // Like every cut, the last outlasts the admission of its successors. Else they are mere twins.
    long left = lastReplacedAt + TO_ADMIT.toNanos() - simulation.now();
    simulation.after(Duration.ofNanos(Math.max(0, left)), cut::heal);
    layers.forEach(Scenario::onHealed);
  }

  @Override
  public Duration patience() {
    return membership.patience();
  }

  @Override
  public void checkProgress() {
    check(simulation.network().isHealthy(), "a cut lasts");
    layers.reversed().forEach(Scenario::checkProgress);
    check(isAtRest(), "some of %s have not handed over", originals);
    List<NodeId> listed = simulation.nodes().getFirst().part(Membership.class).status().removed();
    check(listed.isEmpty(), "%s are said not to have handed over", listed);
    CompletableFuture<?> last = survey;
    if (last == null || last.isCompletedExceptionally()) {
      survey = readAllReplicas();
    }
    check(last != null && last.isDone(), "the replicas have not answered");
    requireNonNull(last).join();
  }

  private CompletableFuture<?> readAllReplicas() {
    State any = StateCluster.state(simulation.pick(simulation.nodes()));
    var reads = new ArrayList<CompletableFuture<?>>();
    for (String key : SetWorkload.KEYS) {
      for (String home : any.homes(key)) {
        SharedSet<Integer> set = any.replica(home).set(key, Integer.class);
        reads.add(set.read().thenAccept(found -> checkReplica(home, key, found)));
      }
    }
    return Clients.all(reads);
  }

  private void checkReplica(String home, String key, Set<Integer> found) {
    var missing = new TreeSet<>(requireNonNull(mustStay.get(key)));
    missing.removeAll(found);
    check(missing.isEmpty(), "%s on %s lacks the acknowledged %s", key, home, missing);
    List<Integer> undead = found.stream().filter(mustBeGone::contains).toList();
    check(undead.isEmpty(), "%s on %s has the removed %s", key, home, undead);
  }

  private final class SharedState implements Tenants {
    @Override
    public long settledView(SimulatedNode node) {
      return node.part(StateService.class).settledView();
    }

    @Override
    public Handover handover(SimulatedNode node) {
      return seats.handover(node);
    }

    @Override
    public Handover handoverUnderAlias(SimulatedNode alias) {
      return new StateHandover(alias, SimulatedStorage.of(alias.machine()), Group.HOMES);
    }
  }
}
