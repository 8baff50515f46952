package dev.troupe.state.simulation;

import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedFlag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The homes of one shard after another are cut off from some or all of the other nodes, which then
 * acknowledge writes that only stand-ins hold. Each flag is enabled once, and some are disabled
 * again. An agreed read that is by all homes must show what was acknowledged before it began.
 */
public final class StandInsScenario implements Scenario {
  private static final int MACHINES = 7;
  private static final int RECENT = 24;

  private static final class Flag {
    final String key;
    boolean isEnabled;
    boolean mayBeDisabled;
    boolean isDisabled;

    Flag(String key) {
      this.key = key;
    }

    SharedFlag on(SimulatedNode node) {
      return StateCluster.state(node).flag(key);
    }
  }

  private final Simulation simulation;
  private final StateCluster cluster;
  private final List<Flag> flags = new ArrayList<>();
  private int shard;
  private int lastKey;
  private boolean healed;
  private Damage cut = () -> {};

  /** For one simulation. */
  public StandInsScenario(Simulation simulation) {
    this.simulation = simulation;
    cluster = new StateCluster(simulation, Group.HOMES);
  }

  @Override
  public void boot(SimulatedNode node) {
    cluster.boot(node);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    cluster.onCrash(node);
  }

  /** Only real membership tells a reader that a node has left, or has lost its disk. */
  @Override
  public Set<Fault> faults() {
    return EnumSet.of(
        Fault.LOSS,
        Fault.DELAY,
        Fault.RESET,
        Fault.BRIDGED_CUT,
        Fault.PAUSE,
        Fault.SLOW_DISK,
        Fault.QUICK_RESTART,
        Fault.JOIN);
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return false;
  }

  @Override
  public void startLoad() {
    while (simulation.machines().size() < MACHINES) {
      simulation.join();
    }
    simulation.every(Duration.ofMillis(250), this::write);
    simulation.every(Duration.ofMillis(40), this::read);
    simulation.after(Duration.ofSeconds(8), this::cutOffHomes);
  }

  private void cutOffHomes() {
    if (healed) {
      return;
    }
    shard = simulation.random().nextInt(StateCluster.SHARDS);
    List<Machine> homes =
        cluster.seats.view().group(shard).homes().stream().map(simulation::machine).toList();
    List<Machine> others =
        simulation.shuffled(
            simulation.machines().stream().filter(it -> !homes.contains(it)).toList());
    int size =
        simulation.random().nextBoolean()
            ? others.size()
            : 1 + simulation.random().nextInt(others.size());
    Damage damage = simulation.network().cut(List.of(homes, others.subList(0, size)));
    cut = damage;
    var lasting = Duration.ofMillis(simulation.random().nextInt(1_000, 8_000));
    simulation.after(lasting, damage::heal);
    simulation.after(lasting.plusSeconds(simulation.random().nextInt(2, 8)), this::cutOffHomes);
  }

  private void write() {
    if (healed || simulation.nodes().isEmpty() || cluster.seats.view().number() == 0) {
      return;
    }
    do {
      lastKey++;
    } while (cluster.seats.view().shardOf("flag/" + lastKey) != shard);
    var flag = new Flag("flag/" + lastKey);
    flags.add(flag);
    SimulatedNode node = simulation.pick(simulation.nodes());
    Runnable afterEnabling =
        () -> {
          flag.isEnabled = true;
          if (simulation.random().nextInt(3) == 0) {
            flag.mayBeDisabled = true;
            flag.on(node).disable().thenRun(() -> flag.isDisabled = true);
          }
        };
    node.execute(() -> flag.on(node).enable().thenRun(afterEnabling));
  }

  private void read() {
    if (healed || flags.isEmpty() || simulation.nodes().isEmpty()) {
      return;
    }
    Flag flag = simulation.pick(flags.subList(Math.max(0, flags.size() - RECENT), flags.size()));
    boolean wasEnabled = flag.isEnabled;
    boolean wasDisabled = flag.isDisabled;
    SimulatedNode node = simulation.pick(simulation.nodes());
    node.execute(
        () ->
            flag.on(node)
                .readAgreed()
                .thenAccept(read -> check(flag, read, wasEnabled, wasDisabled)));
  }

  private void check(Flag flag, Agreed<Boolean> read, boolean wasEnabled, boolean wasDisabled) {
    simulation.count(read.byAllHomes() ? "reads by all homes" : "reads by some homes");
    if (read.byAllHomes() && (read.value() ? wasDisabled : wasEnabled && !flag.mayBeDisabled)) {
      simulation.fail(
          new AssertionError("%s lacks an acknowledged write of %s".formatted(read, flag.key)));
    }
  }

  @Override
  public void onHealed() {
    healed = true;
    cut.heal();
  }

  @Override
  public Duration patience() {
    return Duration.ofSeconds(60);
  }

  @Override
  public void checkProgress() {
    cluster.checkProgress();
  }
}
