package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;
import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.simulation.Clients.Attempt;
import dev.troupe.state.simulation.Release.Device;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An upgrade that never ends: every other machine runs a new version of a stored record. A new node
 * writes each register once, and from then on old nodes read it, change it and save it, under every
 * fault but the loss of disks. In the end each register must still have all that the new node
 * wrote.
 *
 * <p>Beside each of these twins is a lamp, with a new constant in a field that old nodes know. They
 * must never read that lamp. They save their own all the same, which must not replace it.
 */
public final class UpgradeScenario extends StateCluster {
  /** Old nodes work on the newest registers, so that faults meet their first saves. */
  private static final int BUSY_REGISTERS = 6;

  private final Clients clients;
  private final List<Attempt> creations = new ArrayList<>();
  private final List<Attempt> lampCreations = new ArrayList<>();
  private boolean healed;
  private @Nullable CompletableFuture<?> survey;

  /** With the promised three copies. */
  public UpgradeScenario(Simulation simulation) {
    super(simulation, Group.HOMES);
    clients = new Clients(simulation, seats);
  }

  static Release releaseOf(Machine machine) {
    return machine.index() % 2 == 0 ? Release.NEW : Release.OLD;
  }

  static SharedRegister<Device> register(SimulatedNode node, String key) {
    return releaseOf(node.machine()).register(state(node), key);
  }

  private static SharedRegister<Device> lamp(SimulatedNode node, int index) {
    return releaseOf(node.machine()).lampRegister(state(node), "lamp/" + index);
  }

  @Override
  Codec codecForValues() {
    return new Codec();
  }

  @Override
  public void startLoad() {
    simulation.every(Duration.ofMillis(40), this::act);
  }

  private void act() {
    if (healed || simulation.nodes().isEmpty()) {
      return;
    }
    SimulatedNode node = simulation.pick(simulation.nodes());
    if (releaseOf(node.machine()) == Release.OLD) {
      node.execute(() -> save(node));
      if (simulation.random().nextInt(4) == 0) {
        node.execute(() -> saveLamp(node));
      }
    } else if (simulation.random().nextInt(10) == 0) {
      node.execute(() -> create(node));
    }
  }

  private void create(SimulatedNode node) {
    var write = register(node, "twin/" + creations.size()).set(Release.NEW.create());
    creations.add(clients.record(node, write, () -> {}));
    var lampWrite = lamp(node, lampCreations.size()).set(Release.NEW.createLamp());
    lampCreations.add(clients.record(node, lampWrite, () -> {}));
  }

  private int busyIndex() {
    return creations.size() - 1 - simulation.random().nextInt(BUSY_REGISTERS);
  }

  private void save(SimulatedNode node) {
    SharedRegister<Device> register = register(node, "twin/" + busyIndex());
    register
        .read()
        .thenAccept(
            devices -> {
              if (!devices.isEmpty()) {
                // All values of a register differ only in their counts.
                Device next = devices.iterator().next().withCount(simulation.random().nextInt());
                saveTwice(node, register, next, "saves");
              }
            });
  }

  /** Only a new node's lamp has a count of zero. */
  private void saveLamp(SimulatedNode node) {
    int index = busyIndex();
    SharedRegister<Device> register = lamp(node, index);
    simulation.then(
        register.read(),
        lamps ->
            check(
                lamps.stream().allMatch(lamp -> lamp.count() != 0),
                "an old version has read a new constant of lamp/%d as another value: %s",
                index,
                lamps));
    Device next = Release.OLD.createLamp().withCount(simulation.random().nextInt(1, 1_000_000));
    saveTwice(node, register, next, "saves of lamps");
  }

  /** The second save may find the first out of reach. */
  private void saveTwice(
      SimulatedNode node, SharedRegister<Device> register, Device device, String countedAs) {
    Runnable save =
        () -> clients.record(node, register.set(device), () -> simulation.count(countedAs));
    save.run();
    Duration pause = Duration.ofMillis(simulation.random().nextInt(6_000));
    simulation.after(pause, () -> node.execute(save));
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return false;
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
    CompletableFuture<?> last = survey;
    if (last == null || last.isCompletedExceptionally()) {
      survey = startSurvey();
    }
    check(last != null && last.isDone(), "the registers have not been read");
    requireNonNull(last).join();
  }

  private CompletableFuture<?> startSurvey() {
    SimulatedNode reader = simulation.machine(0).node();
    var reads = new ArrayList<CompletableFuture<?>>();
    for (int index = 0; index < creations.size(); index++) {
      String key = "twin/" + index;
      if (creations.get(index).isAcknowledged()) {
        reads.add(checkKept(key, register(reader, key), Release.NEW.create()));
      }
      if (lampCreations.get(index).isAcknowledged()) {
        reads.add(checkKept("lamp/" + index, lamp(reader, index), Release.NEW.createLamp()));
      }
    }
    return Clients.all(reads);
  }

  /** A save that could see nothing stays beside the others, so one whole value is enough. */
  private static CompletableFuture<?> checkKept(
      String key, SharedRegister<Device> register, Device written) {
    return register
        .read()
        .thenAccept(
            devices ->
                check(
                    devices.stream()
                        .anyMatch(device -> device.novelties().equals(written.novelties())),
                    "an old version has erased what a new one wrote to %s: %s",
                    key,
                    devices));
  }
}
