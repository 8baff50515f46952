package dev.troupe.cluster.simulation.membership;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.membership.AliasHandover;
import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.membership.MembershipMessage;
import dev.troupe.cluster.membership.MembershipSettings;
import dev.troupe.cluster.membership.MembershipStatus;
import dev.troupe.cluster.membership.SettledViews;
import dev.troupe.cluster.placement.Conditions;
import dev.troupe.cluster.placement.ReplicaPlacement;
import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Membership alone. Views must form one history, and after healing all nodes must share a balanced
 * one. Some nodes leave, and some are destroyed and then declared down.
 */
public final class MembershipScenario implements Scenario {
  /**
   * What differs between clusters.
   *
   * @param settling the longest that a node's protocols take to act on a view
   * @param allFound whether every node is told to found the cluster at every start, or only the
   *     first
   */
  public record Setup(int shards, Duration repairAfter, Duration settling, boolean allFound) {}

  static final int SEEDS = 3;

  private final Simulation simulation;
  private final Setup setup;
  private final Tenants tenants;
  private final Ambush ambush;
  private final ViewHistory history = new ViewHistory();
  private final Set<String> behind = new HashSet<>();
  private final Set<String> draining = new HashSet<>();
  private final Set<String> destroyed = new TreeSet<>();
  private final Map<String, Integer> votersAtCrash = new HashMap<>();
  private final Set<String> replacements = new HashSet<>();
  private final Set<SimulatedNode> knownToBeReplaced = new HashSet<>();

  private boolean mayHaveLostViews;
  private int founders;

  /** With a setup drawn from the seed. */
  public MembershipScenario(Simulation simulation) {
    this(
        simulation,
        new Setup(
            8,
            Duration.ofSeconds(simulation.pick(List.of(5, 10, 20, 60))),
            Duration.ofMillis(simulation.pick(List.of(1, 500, 3_000))),
            simulation.random().nextBoolean()));
  }

  /** With a given setup. */
  public MembershipScenario(Simulation simulation, Setup setup) {
    this(simulation, setup, new Tenants() {});
  }

  /** Under other protocols, which install themselves before {@link #boot}. */
  public MembershipScenario(Simulation simulation, Setup setup, Tenants tenants) {
    this.tenants = tenants;
    this.simulation = simulation;
    this.setup = setup;
    ambush = new Ambush(simulation, this::mayLoseDisk);
  }

  /** The views so far. */
  public ViewHistory history() {
    return history;
  }

  @Override
  public void boot(SimulatedNode node) {
    founders = founders == 0 ? simulation.machines().size() : founders;
    var settings =
        MembershipSettings.of(seeds())
            .withShards(setup.shards())
            .withRepairAfter(setup.repairAfter());
    var settled = new AtomicLong();
    Handover handover = new NotingReplacement(node);
    Membership membership =
        node.install(
            Membership.NAME,
            MembershipMessage.class,
            host ->
                new Membership(
                    host,
                    ambush.diskOf(node),
                    node.platform(),
                    settings,
                    view -> use(node, view, settled),
                    SettledViews.of(
                        () -> Math.min(settled.get(), tenants.settledView(node)),
                        () -> Math.min(settled.get(), tenants.leasesSettledView(node))),
                    handover,
                    _ -> restart(node)));
    node.whenReplaced().thenRun(handover::onReplaced).thenRun(() -> restart(node));
    node.whenTurnedAway(membership::onTurnedAway);
    if ((setup.allFound() || node.machine().index() == 0) && !node.machine().isReplacement()) {
      membership.init(founders);
    }
  }

  private List<Address> seeds() {
    return simulation.machines().stream().limit(SEEDS).map(Machine::address).toList();
  }

  /** The tenants' handover. It also notes that the node must go on under an alias. */
  private final class NotingReplacement implements Handover {
    private final SimulatedNode node;
    private final Handover ofTenants;

    NotingReplacement(SimulatedNode node) {
      this.node = node;
      ofTenants = tenants.handover(node);
    }

    @Override
    public void onRemoved(String why) {
      ofTenants.onRemoved(why);
    }

    @Override
    public void onReplaced() {
      knownToBeReplaced.add(node);
    }

    @Override
    public void onAwaited(List<NodeId> removed, List<NodeId> running) {
      ofTenants.onAwaited(removed, running);
    }

    @Override
    public void onWholeDisk() {
      ofTenants.onWholeDisk();
    }

    @Override
    public void onView(View view) {
      ofTenants.onView(view);
    }

    @Override
    public void onOldFolder() {
      ofTenants.onOldFolder();
    }

    @Override
    public Custody custody() {
      return ofTenants.custody();
    }

    @Override
    public boolean isDone() {
      return ofTenants.isDone();
    }
  }

  @Override
  public void startLoad() {
    simulation.every(Duration.ofSeconds(5), this::declareTheDestroyed);
    ambush.begin();
  }

  @Override
  public Set<Fault> faults() {
    return EnumSet.allOf(Fault.class);
  }

  @Override
  public void onHealed() {
    ambush.end();
    Operator.begin(simulation, this::onConfirming);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    votersAtCrash.put(node.machine().name(), status(node).voters().size());
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    Set<String> lost = new HashSet<>(behind);
    lost.addAll(destroyed);
    lost.add(machine.name());
    boolean bearable = lost.size() <= fewestVoters() / 2 && tenants.mayLoseDisk(machine);
    if (bearable) {
      replacements.remove(machine.name());
      behind.add(machine.name());
    }
    return bearable;
  }

  /**
   * Any number may be replaced, since the cluster can tell that they were. It cannot tell that of
   * other lost disks, so beside one of those the usual limit holds.
   */
  @Override
  public boolean mayReplace(Machine machine) {
    if (!mayLoseDisk(machine)) {
      if (!destroyed.isEmpty() || !replacements.containsAll(behind)) {
        return false;
      }
      behind.add(machine.name());
      mayHaveLostViews = true;
    }
    replacements.add(machine.name());
    return true;
  }

  /** With most voters' disks gone, the operator's word gives up the views that only they had. */
  private void onConfirming() {
    if (mayHaveLostViews) {
      history.forgetViews();
      mayHaveLostViews = false;
    }
  }

  @Override
  public void drain(SimulatedNode node) {
    Machine machine = node.machine();
    long staying = simulation.machines().stream().filter(this::isStaying).count();
    boolean isSpare = staying > Group.HOMES;
    boolean canDie = staying >= Group.HOMES;
    if (node.view().isEmpty()) {
      return;
    }
    if (canDie && simulation.random().nextInt(3) == 0 && mayLoseDisk(machine)) {
      destroy(machine);
      if (!isSpare && !simulation.machines().stream().allMatch(this::isStaying)) {
        // A node that is leaving waits until three others can stay, so the operator adds one.
        simulation.count("node destroyed while the fourth leaves");
        simulation.after(Duration.ofMillis(simulation.random().nextInt(20_000)), simulation::join);
      }
    } else if (isSpare) {
      leave(node);
    }
  }

  /** It is declared down within seconds. Ask {@link #mayLoseDisk} first. */
  public void destroy(Machine machine) {
    simulation.count("node destroyed");
    behind.remove(machine.name());
    destroyed.add(machine.name());
    machine.retire();
  }

  @Override
  public Duration patience() {
    return setup.repairAfter().plusSeconds(90);
  }

  @Override
  public void checkProgress() {
    View view = history.newest().orElseThrow(() -> new AssertionError("there is no view"));
    List<Machine> machines = simulation.machines();
    for (Machine machine : machines) {
      SimulatedNode node = machine.node();
      MembershipStatus status = status(node);
      boolean isCurrent = node.view().filter(own -> own.number() == view.number()).isPresent();
      check(isCurrent, "%s lacks view %d: %s", node, view.number(), status);
      check(status.leader().isPresent(), "%s has no leader: %s", node, status);
      check(isStaying(machine), "%s has not left %s", node, view);
      check(
          status.voters().size() == voters(machines.size())
              && status.voters().stream().allMatch(view::holds),
          "the wrong nodes vote: %s",
          status);
    }
    check(view.unconfirmed().isEmpty(), "some members do not count yet in %s", view);
    check(view.members().size() == machines.size(), "the dead are still in %s", view);
    check(
        ReplicaPlacement.next(view, Conditions.allSettled(view, Set.of())).equals(view.groups()),
        "seats have yet to move in %s",
        view);
  }

  private void use(SimulatedNode node, View view, AtomicLong settled) {
    String name = node.machine().name();
    long newest = history.newest().map(View::number).orElse(0L);
    if (view.number() > newest) {
      simulation.count(view.number() - newest < 5 ? "views" : "restarts of the cluster");
      if (view.groups().stream().anyMatch(group -> group.vacancy().isPresent())) {
        simulation.count("views with a vacancy");
      }

      destroyed.retainAll(view.members().keySet());

      ambush.onNewView(node.machine());
    }
    history.used(node.id(), view);
    node.publish(view);
    if (!node.machine().isReplaced()) {
      behind.remove(name);
    }
    if (!isStaying(node.machine())) {
      leave(node);
    }
    Runnable settle =
        () -> history.settled(name, settled.accumulateAndGet(view.number(), Math::max));
    long delay = simulation.random().nextLong(setup.settling().toNanos());
    simulation.after(Duration.ofNanos(delay), () -> node.execute(settle));
  }

  private void leave(SimulatedNode node) {
    draining.add(node.machine().name());
    node.part(Membership.class)
        .leave()
        .thenRun(() -> simulation.after(Duration.ZERO, () -> retire(node.machine())));
  }

  private void retire(Machine machine) {
    if (!machine.isRetired()) {
      simulation.count("node left");
      machine.retire();
    }
  }

  /** As a process supervisor would, when a node stops because it was removed. */
  private void restart(SimulatedNode node) {
    simulation.count("node removed while running");
    simulation.after(
        Duration.ofMillis(100),
        () -> {
          if (node.isRunning() && knownToBeReplaced.remove(node) && node.machine().isReplaced()) {
            node.machine().restartUnderAlias(AliasHandover.aliasOf(node.id()), this::handOver);
          } else if (node.isRunning() && tenants.restartsRemoved()) {
            node.machine().kill();
            node.machine().start();
          } else if (node.isRunning()) {
            behind.remove(node.machine().name());
            node.machine().retire();
            simulation.join();
          }
        });
  }

  private void handOver(SimulatedNode alias) {
    Handover handover = tenants.handoverUnderAlias(alias);
    alias
        .install(
            Membership.NAME,
            MembershipMessage.class,
            host ->
                new AliasHandover(
                    host,
                    alias.machine().name(),
                    alias.disk(),
                    alias.platform(),
                    seeds(),
                    handover))
        .whenEnded()
        .thenAccept(
            isDone -> {
              simulation.count(isDone ? "handovers under an alias" : "handovers given up");
              simulation.after(Duration.ZERO, alias.machine()::retire);
            });
  }

  void declareTheDestroyed() {
    if (!destroyed.isEmpty() && !simulation.nodes().isEmpty()) {
      Membership membership = simulation.pick(simulation.nodes()).part(Membership.class);
      for (String name : destroyed) {
        history.declared(name);
        membership.declareDown(name);
      }
    }
  }

  /** Of the epochs that might be the current one. */
  private int fewestVoters() {
    return simulation.machines().stream()
        .mapToInt(
            machine ->
                machine.isRunning()
                    ? status(machine.node()).voters().size()
                    : votersAtCrash.getOrDefault(machine.name(), 0))
        .filter(voters -> voters > 0)
        .reduce(voters(simulation.machines().size()), Math::min);
  }

  private boolean isStaying(Machine machine) {
    return !draining.contains(machine.name());
  }

  private static int voters(int nodes) {
    return nodes >= 5 ? 5 : nodes >= 3 ? 3 : 1;
  }

  private static MembershipStatus status(SimulatedNode node) {
    return node.part(Membership.class).status();
  }
}
