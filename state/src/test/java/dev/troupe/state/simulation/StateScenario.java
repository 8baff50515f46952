package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;
import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.state.disk.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sets, counters, registers, maps and presence under every fault, and with disks that fill up, fail
 * to sync, hang and rot. At most two disks are lost between one calm moment and the next.
 */
public sealed class StateScenario extends StateCluster permits SiegeScenario {
  private static final int BEARABLE_LOSSES = 2;

  /** How long the cluster must have been at rest before it has to bear the loss of more disks. */
  private static final Duration REST = Duration.ofSeconds(3);

  private static final Duration CALM_CONTEST = Duration.ofSeconds(15);

  final Clients clients;
  final SetWorkload sets;
  final LastingFaults lastingFaults;

  /** The cluster was at rest at this time, and for a while after. */
  long restedAt;

  private final List<Workload> workloads;
  private final ContestedWorkload contested;
  private final Deadlines deadlines;
  private int lostDisks;
  private long restlessAt;
  private boolean healed;
  private boolean inEpilogue;
  private @Nullable CompletableFuture<?> survey;

  /** With the promised three copies. */
  public StateScenario(Simulation simulation) {
    this(simulation, Group.HOMES);
  }

  /** With another number of copies, to show that the checks can fail. */
  public StateScenario(Simulation simulation, int copies) {
    this(simulation, copies, new Seating(simulation, SHARDS));
  }

  /** With views from elsewhere. */
  public StateScenario(Simulation simulation, int copies, Seats seats) {
    super(simulation, copies, seats);
    clients = new Clients(simulation, seats);
    sets = new SetWorkload(clients, () -> lostDisks);
    contested = new ContestedWorkload(clients);
    deadlines = new Deadlines(clients);
    lastingFaults = new LastingFaults(clients, contested, deadlines);
    workloads =
        List.of(
            sets,
            new CounterWorkload(clients),
            new RegisterWorkload(clients),
            new PresenceWorkload(clients));
  }

  @Override
  public void boot(SimulatedNode node) {
    super.boot(node);
    restlessAt = simulation.now();
    clients.health.onDisturbance();
    workloads.forEach(workload -> workload.onBoot(node));
  }

  @Override
  public void onCrash(SimulatedNode node) {
    super.onCrash(node);
    clients.health.onDisturbance();
    clients.causality.onCrash(node.id());
  }

  @Override
  public void startLoad() {
    simulation.every(Duration.ofMillis(60), this::act);
    simulation.every(Duration.ofMillis(400), () -> onAnyNode(contested::act));
    simulation.every(Duration.ofMillis(250), () -> onAnyNode(deadlines::act));
    simulation.every(Duration.ofMillis(50), this::lookForCalm);
    simulation.every(Duration.ofMillis(50), this::lookForRest);
    simulation.every(Duration.ofSeconds(1), this::checkSubscribers);
    simulation.every(Duration.ofSeconds(5), sets::audit);
    if (simulation.random().nextBoolean()) {
      simulation.every(Duration.ofSeconds(15), this::harmDisk);
    }
    if (simulation.random().nextInt(3) == 0) {
      simulation.every(Duration.ofSeconds(30), this::hangDisk);
    }
    clients.health.start();
    deadlines.start();
    startCuts();
  }

  /** Starts the cuts that this scenario makes itself. */
  void startCuts() {
    lastingFaults.start();
  }

  private void onAnyNode(Consumer<SimulatedNode> action) {
    if ((!healed || inEpilogue) && !simulation.nodes().isEmpty()) {
      SimulatedNode node = simulation.pick(simulation.nodes());
      node.execute(() -> action.accept(node));
    }
  }

  private void act() {
    if (!healed && !simulation.nodes().isEmpty()) {
      SimulatedNode node = simulation.pick(simulation.nodes());
      Workload workload = simulation.random().nextBoolean() ? sets : simulation.pick(workloads);
      node.execute(() -> workload.act(node));
    }
  }

  /** After 3 s without a fault, whatever is 3 s old must be everywhere: the checks rely on P4. */
  private void lookForCalm() {
    if (isCalm()) {
      clients.calmSince = simulation.now() - Deadlines.CONVERGENCE;
    }
  }

  private boolean isCalm() {
    return clients.health.allWellSince() + Deadlines.CONVERGENCE < simulation.now();
  }

  private void checkSubscribers() {
    if (isCalm()) {
      sets.checkSubscribers(simulation.now() - Deadlines.CONVERGENCE);
    }
  }

  /** Only the bound on lost disks goes by the nodes' own metrics, as an operator would. */
  private void lookForRest() {
    boolean atRest =
        simulation.network().isHealthy()
            && simulation.machines().stream().allMatch(this::isAtRest)
            && seats.isSteady();
    if (!atRest) {
      restlessAt = simulation.now();
    } else if (simulation.now() - restlessAt > REST.toNanos()) {
      restedAt = simulation.now() - REST.toNanos();
      lostDisks = 0;
    }
  }

  private boolean isAtRest(Machine machine) {
    return machine.isRunning()
        && !machine.node().isPaused()
        && !machine.hasSlowDisk()
        && !machine.hasHungDisk()
        && SimulatedStorage.of(machine).condition() == MemoryStorage.Condition.SOUND
        && isAtRest(state(machine.node()).metrics());
  }

  private void harmDisk() {
    Machine machine = simulation.pick(simulation.machines());
    var harm = simulation.pick(List.of(MemoryStorage.Condition.values()));
    if (!healed && (harm != MemoryStorage.Condition.DAMAGED || mayLoseDisk(machine))) {
      simulation.note("disk of " + machine, harm);
      simulation.count("disk " + harm);
      SimulatedStorage storage = SimulatedStorage.of(machine);
      storage.become(harm);
      simulation.after(
          Duration.ofMillis(simulation.random().nextInt(100, 10_000)),
          () -> storage.become(MemoryStorage.Condition.SOUND));
    }
  }

  /** A node gives its disk up after 20 s. */
  private void hangDisk() {
    Machine machine = simulation.pick(simulation.machines());
    if (!healed && !machine.hasHungDisk()) {
      simulation.count("disk HUNG");
      machine.hangDisk(Duration.ofSeconds(simulation.pick(List.of(2, 8, 25))));
    }
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    if (lostDisks == BEARABLE_LOSSES) {
      return false;
    }
    lostDisks++;
    restlessAt = simulation.now();
    return true;
  }

  @Override
  public void drain(SimulatedNode node) {
    seats.drain(node, this::mayLoseDisk);
  }

  @Override
  public void checkSafety() {
    clients.throwIfViolated();
  }

  @Override
  public void onHealed() {
    healed = true;
    lastingFaults.end();
  }

  /** Most seeds are never calm for long, and only in a calm can a client tell what a write saw. */
  @Override
  public Duration onRecovered() {
    inEpilogue = true;
    survey = null;
    simulation.every(Duration.ofMillis(150), () -> onAnyNode(contested::act));
    simulation.after(CALM_CONTEST, lastingFaults::startAlone);
    Duration load = CALM_CONTEST.plus(LastingFaults.ALONE);
    simulation.after(load, () -> inEpilogue = false);
    return load.plusSeconds(1);
  }

  @Override
  public Duration patience() {
    return Duration.ofSeconds(60);
  }

  @Override
  public void checkProgress() {
    super.checkProgress();
    for (SimulatedNode node : simulation.nodes()) {
      check(state(node).metrics().writesInFlight() == 0, "%s has writes in flight", node);
    }
    CompletableFuture<?> last = survey;
    if (last == null || last.isCompletedExceptionally()) {
      survey = startSurvey();
    }
    check(last != null && last.isDone(), "the replicas have not answered");
    requireNonNull(last).join();
    sets.audit();
  }

  CompletableFuture<?> startSurvey() {
    var parts = new ArrayList<CompletableFuture<?>>();
    workloads.forEach(workload -> parts.add(workload.survey()));
    parts.add(contested.survey());
    simulation.nodes().forEach(node -> parts.add(state(node).flag("alive/" + node).enable()));
    return Clients.all(parts);
  }
}
