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
import org.jspecify.annotations.Nullable;

/**
 * Sets, counters, registers and presence under every fault, and with disks that fill up, fail to
 * sync and rot. At most two disks are lost between one calm moment and the next.
 */
public sealed class StateScenario extends StateCluster permits SiegeScenario {
  private static final int BEARABLE_LOSSES = 2;

  /** How long the cluster must have been at rest for everything before that to be everywhere. */
  private static final Duration CALM = Duration.ofSeconds(3);

  final Clients clients;
  final SetWorkload sets;
  private final List<Workload> workloads;
  private int lostDisks;
  private long restlessAt;
  private boolean healed;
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
    clients = new Clients(simulation);
    sets = new SetWorkload(clients, () -> lostDisks);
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
    workloads.forEach(workload -> workload.onBoot(node));
  }

  @Override
  public void startLoad() {
    simulation.every(Duration.ofMillis(60), this::act);
    simulation.every(Duration.ofMillis(50), this::lookForCalm);
    simulation.every(Duration.ofSeconds(5), sets::audit);
    if (simulation.random().nextBoolean()) {
      simulation.every(Duration.ofSeconds(15), this::harmDisk);
    }
  }

  private void act() {
    if (!healed && !simulation.nodes().isEmpty()) {
      SimulatedNode node = simulation.pick(simulation.nodes());
      Workload workload = simulation.random().nextBoolean() ? sets : simulation.pick(workloads);
      node.execute(() -> workload.act(node));
    }
  }

  private void lookForCalm() {
    boolean atRest =
        simulation.network().isHealthy()
            && simulation.machines().stream().allMatch(this::isAtRest)
            && seats.isSteady();
    if (!atRest) {
      restlessAt = simulation.now();
    } else if (simulation.now() - restlessAt > CALM.toNanos()) {
      clients.calmSince = simulation.now() - CALM.toNanos();
      lostDisks = 0;
    }
  }

  private boolean isAtRest(Machine machine) {
    return machine.isRunning()
        && !machine.node().isPaused()
        && !machine.hasSlowDisk()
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
    simulation.nodes().forEach(node -> parts.add(state(node).flag("alive/" + node).enable()));
    return Clients.all(parts);
  }
}
