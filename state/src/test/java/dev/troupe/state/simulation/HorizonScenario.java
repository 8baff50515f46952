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
import dev.troupe.cluster.view.Loss;
import dev.troupe.cluster.view.View;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.crdt.Retirement;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.service.StateService;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The horizon on real membership, while nodes join and leave. It goes from one rest to the next in
 * episodes. In a <em>deploy</em> all nodes restart in turn. In a <em>stranding</em> up to three are
 * cut off with writes that nobody else has, and stay away until they are removed, or are rolled
 * back, or get an empty disk. Later their newer disks come back. In a <em>relapse</em> a node gets
 * the disk that it had some episodes ago. Or a node restarts while most disks are full, or while
 * stand-ins reach no home. At most two disks are lost in an episode.
 *
 * <p>Whenever the horizon rises, all homes must have all that was acknowledged before it. In the
 * end no acknowledged write may be undone, no loss may be on record, and all fences must be gone.
 */
public final class HorizonScenario implements Scenario {
  /** So that three can be cut off from most. */
  private static final int MACHINES = 7;

  private static final int BEARABLE_LOSSES = Group.HOMES - 1;
  private static final Duration REPAIR_AFTER = Duration.ofSeconds(5);
  private static final Duration REST = Duration.ofSeconds(2);
  private static final Duration BEFORE_THE_OPERATOR = Duration.ofSeconds(20);

  private final Simulation simulation;
  private final MembershipScenario membership;
  private final AgreedSeats seats;
  private final StateCluster state;
  private final HorizonWorkload workload;
  private final List<Scenario> layers;
  private final Set<Machine> lostDisks = new HashSet<>();
  private final Set<Machine> backedUp = new HashSet<>();
  private int stepsToCome;
  private long lastStepAt;
  private long restlessAt;
  private boolean healed;
  private @Nullable CompletableFuture<?> survey;

  /** For one simulation. */
  public HorizonScenario(Simulation simulation) {
    this.simulation = simulation;
    var setup =
        new MembershipScenario.Setup(StateCluster.SHARDS, REPAIR_AFTER, Duration.ofMillis(1), true);
    membership = new MembershipScenario(simulation, setup, new SharedState());
    seats = new AgreedSeats(simulation, membership.history());
    state = new StateCluster(simulation, Group.HOMES, seats);
    workload = new HorizonWorkload(simulation, seats::view);
    layers = List.of(state, membership);
  }

  @Override
  public void boot(SimulatedNode node) {
    layers.forEach(layer -> layer.boot(node));
  }

  @Override
  public void onCrash(SimulatedNode node) {
    if (node.part(StateService.class).hasStaleStore()) {
      simulation.count("stale stores");
    }
    layers.forEach(layer -> layer.onCrash(node));
  }

  @Override
  public Set<Fault> faults() {
    return EnumSet.of(Fault.RESET, Fault.CLOCK_DRIFT, Fault.JOIN, Fault.DRAIN);
  }

  @Override
  public void drain(SimulatedNode node) {
    if (seats.view().members().size() - seats.view().leaving().size() > MACHINES) {
      membership.drain(node);
    }
  }

  @Override
  public void startLoad() {
    while (simulation.machines().size() < MACHINES) {
      simulation.join();
    }
    simulation.every(Duration.ofMillis(100), () -> unlessHealed(workload::act));
    simulation.every(Duration.ofMillis(200), this::lookForRest);
  }

  private void unlessHealed(Runnable action) {
    if (!healed) {
      action.run();
    }
  }

  private void lookForRest() {
    if (stepsToCome == 0 && seats.view().horizon().awaitsAcceptance()) {
      simulation.pick(simulation.nodes()).part(Membership.class).acceptLoss(seats.view().number());
    }
    if (stepsToCome > 0 || !seats.isSteady() || !seats.view().horizon().isCurrent()) {
      restlessAt = simulation.now();
      giveUpWhatHoldsTheHorizonBack();
    } else if (simulation.now() - restlessAt > REST.toNanos() && !healed) {
      lostDisks.clear();
      List<Machine> machines = simulation.shuffled(simulation.machines());
      switch (simulation.random().nextInt(8)) {
        case 0 -> deploy(machines);
        case 1 -> relapse(machines);
        case 2 -> fillDisks(machines);
        case 3 -> partStandInsFromHomes(machines);
        default -> strand(machines);
      }
    }
  }

  /** Missing disks and those in doubt can be three together, and then only an operator can tell. */
  private void giveUpWhatHoldsTheHorizonBack() {
    if (stepsToCome == 0
        && seats.isSteady()
        && simulation.now() - lastStepAt > BEFORE_THE_OPERATOR.toNanos()
        && (!simulation.nodes().stream().map(this::stateOf).allMatch(StateService::vouchesForDisk)
            || hasTheThirdLeftInDoubt())) {
      lastStepAt = simulation.now();
      Membership any = simulation.pick(simulation.nodes()).part(Membership.class);
      any.status().removed().forEach(node -> any.declareDown(node.toString()));
      simulation.count("operators who gave disks up");
    }
  }

  private boolean hasTheThirdLeftInDoubt() {
    Set<String> names = new HashSet<>();
    Membership any = simulation.nodes().getFirst().part(Membership.class);
    any.status().removed().forEach(node -> names.add(node.name()));
    int listed = names.size();
    seats.view().horizon().givenUp().forEach(node -> names.add(node.name()));
    return listed > 0 && listed < Group.HOMES && names.size() >= Group.HOMES;
  }

  private void deploy(List<Machine> machines) {
    simulation.count("deploys");
    for (int i = 0; i < machines.size(); i++) {
      Machine machine = machines.get(i);
      step(i * 1_500, () -> restart(machine, () -> {}));
    }
    if (backedUp.add(machines.getFirst())) {
      machines.getFirst().backUpDisk();
    }
  }

  private void relapse(List<Machine> machines) {
    machines.stream()
        .filter(machine -> backedUp.contains(machine) && mayLoseDisk(machine))
        .findFirst()
        .ifPresent(
            machine -> {
              simulation.count("relapses");
              step(0, () -> restart(machine, machine::restoreOldDisk));
            });
  }

  /** Too few can store, so writes stay open while a start comes and goes. */
  private void fillDisks(List<Machine> machines) {
    simulation.count("restarts beside full disks");
    for (Machine machine : machines.subList(2, machines.size())) {
      SimulatedStorage storage = SimulatedStorage.of(machine);
      storage.become(MemoryStorage.Condition.FULL);
      step(between(2_000, 5_000), () -> storage.become(MemoryStorage.Condition.SOUND));
    }
    step(between(300, 1_500), () -> restart(machines.getFirst(), () -> {}));
  }

  /** The leader hears everybody, but some members cannot hand over. */
  private void partStandInsFromHomes(List<Machine> machines) {
    simulation.count("restarts beside stand-ins that reach no home");
    View view = seats.view();
    List<String> names = view.group(view.shardOf(HorizonWorkload.KEYS.getFirst())).homes();
    List<Machine> homes = names.stream().map(simulation::machine).toList();
    List<Machine> others = machines.stream().filter(it -> !homes.contains(it)).toList();
    if (others.isEmpty()) {
      return; // All but the homes have left.
    }
    Machine bridge = others.getFirst();
    Damage cut = simulation.network().cut(List.of(homes, others.subList(1, others.size())));
    step(between(3_000, 6_000), () -> restart(bridge, () -> {}));
    step(between(6_000, 15_000), cut::heal);
  }

  private void strand(List<Machine> machines) {
    List<Machine> side = machines.subList(0, 1 + simulation.random().nextInt(3));
    simulation.count("strandings of " + side.size());
    side.forEach(Machine::backUpDisk);
    backedUp.addAll(side);
    workload.moveEntityTo(side.getFirst().node());
    Damage cut = simulation.network().isolate(side.toArray(Machine[]::new));
    int strandedFor = between(500, 6_000);
    int cutFor = strandedFor + between(0, 30_000) * simulation.random().nextInt(2);
    step(strandedFor, () -> moveEntityToAnyOf(machines.subList(side.size(), machines.size())));
    step(cutFor, cut::heal);
    side.forEach(machine -> chooseFate(machine, strandedFor, cutFor));
    if (simulation.random().nextBoolean()) {
      // Homes that cannot reach each other hold the horizon back, and little else.
      List<Machine> two = simulation.shuffled(machines).subList(0, 2);
      Damage link = simulation.network().cut(List.of(two.subList(0, 1), two.subList(1, 2)));
      step(cutFor + between(0, 30_000), link::heal);
    }
  }

  private void chooseFate(Machine machine, int strandedFor, int cutFor) {
    int fate = simulation.random().nextInt(5);
    int back = cutFor + between(1_000, 25_000);
    if (fate == 0) {
      step(strandedFor, () -> stop(machine));
      step(back, () -> restart(machine, () -> {}));
    } else if (fate <= 2 && mayLoseDisk(machine)) {
      simulation.count("disks rolled back and forward");
      step(strandedFor, () -> restart(machine, machine::swapDiskWithBackup));
      step(back, () -> restart(machine, machine::swapDiskWithBackup));
    } else if (fate == 3 && mayLoseDisk(machine)) {
      simulation.count("disks emptied and put back");
      Runnable empty =
          () -> {
            machine.backUpDisk();
            machine.emptyDisk();
          };
      step(strandedFor, () -> restart(machine, empty));
      step(back, () -> restart(machine, machine::restoreOldDisk));
    }
  }

  private void moveEntityToAnyOf(List<Machine> machines) {
    machines.stream()
        .filter(Machine::isRunning)
        .findFirst()
        .ifPresent(machine -> workload.moveEntityTo(machine.node()));
  }

  private static void stop(Machine machine) {
    if (machine.isRunning()) {
      machine.kill();
    }
  }

  private static void restart(Machine machine, Runnable meanwhile) {
    if (!machine.isRetired()) {
      stop(machine);
      meanwhile.run();
      machine.start();
    }
  }

  private void step(int afterMillis, Runnable action) {
    stepsToCome++;
    simulation.after(
        Duration.ofMillis(afterMillis),
        () -> {
          stepsToCome--;
          lastStepAt = simulation.now();
          action.run();
        });
  }

  private int between(int least, int most) {
    return simulation.random().nextInt(least, most);
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return lostDisks.size() < BEARABLE_LOSSES && lostDisks.add(machine);
  }

  @Override
  public void checkSafety() {
    layers.forEach(Scenario::checkSafety);
    workload.checkHorizon();
    check(seats.view().loss().equals(Loss.NONE), "%s is on record", seats.view().loss());
  }

  @Override
  public void onHealed() {
    healed = true;
    layers.forEach(Scenario::onHealed);
  }

  @Override
  public Duration patience() {
    return membership.patience().plusSeconds(90);
  }

  @Override
  public void checkProgress() {
    check(stepsToCome == 0, "an episode goes on");
    layers.reversed().forEach(Scenario::checkProgress);
    check(simulation.now() - restlessAt > REST.toNanos(), "%s lags", seats.view().horizon());
    for (Machine machine : simulation.machines()) {
      check(!SimulatedStorage.of(machine).hasRowsUnder(Fence.KEYS), "%s has fences", machine);
    }
    CompletableFuture<?> last = survey;
    if (last == null || last.isCompletedExceptionally()) {
      survey = workload.survey();
    }
    check(last != null && last.isDone(), "the replicas have not answered");
    requireNonNull(last).join();
    if (simulation.machines().stream()
        .anyMatch(machine -> SimulatedStorage.of(machine).hasRowsUnder(Retirement.KEYS))) {
      simulation.count("runs that ended with a retirement");
    }
  }

  private StateService stateOf(SimulatedNode node) {
    return node.part(StateService.class);
  }

  private final class SharedState implements Tenants {
    @Override
    public long settledView(SimulatedNode node) {
      return stateOf(node).settledView();
    }

    @Override
    public Handover handover(SimulatedNode node) {
      return seats.handover(node);
    }

    /** Only episodes lose disks. */
    @Override
    public boolean mayLoseDisk(Machine machine) {
      return false;
    }
  }
}
