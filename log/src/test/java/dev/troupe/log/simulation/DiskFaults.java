package dev.troupe.log.simulation;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.Violation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.log.protocol.LogProtocol;
import dev.troupe.state.disk.MemoryStorage.Condition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Makes the logs' disks fill up, fail to sync and rot, and bounds how many are lost before the logs
 * are repaired: two from when every group has five seats until an operator scales down, and
 * otherwise one.
 */
public final class DiskFaults {
  private final Simulation simulation;
  private final Function<SimulatedNode, LogProtocol> protocols;
  private final Set<Machine> everStarted = new LinkedHashSet<>();

  /** Since the logs were last whole. */
  private final Set<String> lost = new TreeSet<>();

  private final List<SimulatedNode> onSoundDisks = new ArrayList<>();
  private Optional<View> newest = Optional.empty();
  private final ScalingJudge scaling = new ScalingJudge();
  private int losses;
  private int mostLost = 2;
  private boolean healed;
  private long excusedThrough;
  private boolean hasHadTwoSeats;

  /** For whole nodes that {@link SavingNode} has given logs. */
  public DiskFaults(Simulation simulation) {
    this(simulation, node -> node.part(LogProtocol.class));
  }

  DiskFaults(Simulation simulation, Function<SimulatedNode, LogProtocol> protocols) {
    this.simulation = simulation;
    this.protocols = protocols;
  }

  /** Only one disk is lost before the logs are repaired. */
  public DiskFaults losingOneAtATime() {
    mostLost = 1;
    return this;
  }

  /** With the load. */
  public void start() {
    simulation.every(Duration.ofMillis(200), this::look);
    if (simulation.random().nextBoolean()) {
      simulation.every(Duration.ofSeconds(8), this::harmOne);
    }
  }

  /** For each start of a node. */
  public void onBoot(SimulatedNode node) {
    // With much memory, changes stay unsealed for a minute, and a start has much to replay.
    boolean hasMuchMemory = Math.floorMod(node.id().incarnation(), 3) == 0;
    LogDisk.of(node.machine()).setMemoryBytes(hasMuchMemory ? 64 << 20 : 16 << 10);
    if (!lost.contains(node.machine().name())) {
      onSoundDisks.add(node);
    }
    everStarted.add(node.machine());
    scaling.onBoot(node);
  }

  /** Also adds a node if fewer than three are left, since a commit needs three disks. */
  public void onHealed() {
    while (simulation.machines().size() < Group.HOMES) {
      simulation.join();
    }
    healed = true;
    everStarted.forEach(machine -> LogDisk.of(machine).become(Condition.SOUND));
  }

  Set<Machine> everStarted() {
    return everStarted;
  }

  /** How many disks have been lost so far. */
  int losses() {
    return losses;
  }

  /** If so, it counts as lost. */
  public boolean mayLose(Machine machine) {
    boolean bearsTwo = newestView().filter(scaling::owesThreeDisks).isPresent();
    int others = lost.size() - (lost.contains(machine.name()) ? 1 : 0);
    boolean bearable = others < (bearsTwo ? mostLost : 1);
    if (bearable) {
      lost.add(machine.name());
      losses++;
    }
    return bearable;
  }

  private void look() {
    simulation.guard(() -> newestView().ifPresent(scaling::check));
    simulation.guard(() -> newestView().ifPresent(this::acceptOnlyAnExcusedLoss));
    if (newestView().filter(this::isWhole).isPresent()) {
      lost.clear();
      if (newest.orElseThrow().logs().unaccepted().isEmpty()) {
        onSoundDisks.removeIf(DiskFaults::couldNotProveItsFolder);
      }
    }
  }

  /**
   * A group that is down to two seats has lost a disk already, and may have had a post on it. And a
   * sound folder may be unable to prove itself, which is counted, and excuses nothing once the logs
   * are whole again.
   */
  private void acceptOnlyAnExcusedLoss(View view) {
    hasHadTwoSeats |= view.groups().stream().anyMatch(it -> it.places().size() < Group.HOMES);
    if (view.logs().unaccepted().isEmpty()) {
      return;
    }
    long recordedIn = Collections.max(view.logs().lostIn().values());
    if (!hasHadTwoSeats && recordedIn > excusedThrough) {
      simulation.count("losses on record, as a sound folder could not prove itself");
      Violation.check(
          onSoundDisks.stream().anyMatch(DiskFaults::couldNotProveItsFolder),
          "logs %s are recorded as lost, with only the disks of %s lost",
          view.logs().unaccepted(),
          lost);
      excusedThrough = recordedIn;
    }
    SavingNode.acceptAnyLoss(simulation);
  }

  private static boolean couldNotProveItsFolder(SimulatedNode node) {
    return node.part(Membership.class).hasOldFolder();
  }

  private boolean isWhole(View view) {
    return view.members().values().stream()
        .allMatch(
            member -> {
              Machine machine = simulation.machine(member.name());
              return machine.isRunning()
                  && machine.node().id().equals(member.id())
                  && LogDisk.of(machine).isSound()
                  && protocols.apply(machine.node()).shardsInRepair() == 0
                  && protocols.apply(machine.node()).settledView() >= view.number();
            });
  }

  /** It outlives a crash of all nodes. */
  private Optional<View> newestView() {
    newest =
        simulation.nodes().stream()
            .flatMap(node -> node.view().stream())
            .max(Comparator.comparingLong(View::number))
            .filter(view -> newest.isEmpty() || view.number() >= newest.get().number())
            .or(() -> newest);
    return newest;
  }

  private void harmOne() {
    Machine machine = simulation.pick(simulation.machines());
    var harm = simulation.pick(List.of(Condition.FULL, Condition.NOT_SYNCING, Condition.DAMAGED));
    if (!healed && (harm != Condition.DAMAGED || mayLose(machine))) {
      simulation.count("log disks " + harm);
      simulation.note("log disk " + harm, machine);
      LogDisk disk = LogDisk.of(machine);
      var how = new SplittableRandom(disk.version());
      if (harm == Condition.DAMAGED && how.nextBoolean()) {
        simulation.count("log disks with slight damage");
        disk.spoil(how.nextInt(6), how.nextInt(3), how);
      } else {
        disk.become(harm);
      }
      simulation.after(
          Duration.ofMillis(simulation.random().nextInt(10_000)),
          () -> LogDisk.of(machine).become(Condition.SOUND));
    }
  }
}
