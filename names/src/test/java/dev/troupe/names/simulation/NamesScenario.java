package dev.troupe.names.simulation;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.membership.MembershipMessage;
import dev.troupe.cluster.membership.MembershipSettings;
import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.Operator;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.View;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * All nodes race for the same names and keep processes alive, while seats move as fast as the rules
 * allow. No name may ever have two holders that could act. After healing, every name must be won
 * again, and exactly the kept processes that should run must run.
 */
public final class NamesScenario extends NamesLoad {
  private static final int SHARDS = 4;

  private final Simulation simulation;
  private final Duration repairAfter;
  private final Set<String> leaving = new HashSet<>();
  private int founders;
  private long newestView;

  /** A scenario for one simulation. */
  public NamesScenario(Simulation simulation) {
    this(simulation, List.of());
  }

  /** The same, with more load on top. */
  public NamesScenario(Simulation simulation, List<Scenario> more) {
    var ledger = new FlakyLedger(simulation);
    super(simulation, _ -> ledger, more);
    this.simulation = simulation;
    repairAfter = Duration.ofSeconds(simulation.pick(List.of(5, 5, 20)));
  }

  @Override
  public void boot(SimulatedNode node) {
    founders = founders == 0 ? simulation.machines().size() : founders;
    super.boot(node);
    List<Address> seeds = simulation.machines().stream().limit(3).map(Machine::address).toList();
    var settings = MembershipSettings.of(seeds).withShards(SHARDS).withRepairAfter(repairAfter);
    Membership membership =
        node.install(
            Membership.NAME,
            MembershipMessage.class,
            host ->
                new Membership(
                    host,
                    node.disk(),
                    node.platform(),
                    settings,
                    view -> publish(node, view),
                    protocolOf(node).replica::settledView,
                    _ -> restart(node)));
    if (!node.machine().isReplacement()) {
      membership.init(founders);
    }
  }

  /** Names keep nothing on a disk, and membership is tried with lost disks by itself. */
  @Override
  public boolean mayLoseDisk(Machine machine) {
    return false;
  }

  @Override
  public boolean mayReplace(Machine machine) {
    return true;
  }

  @Override
  public Set<Fault> faults() {
    return EnumSet.allOf(Fault.class);
  }

  @Override
  public void onHealed() {
    super.onHealed();
    Operator.begin(simulation, () -> {});
  }

  @Override
  public void drain(SimulatedNode node) {
    if (simulation.machines().size() - leaving.size() > 3 && node.view().isPresent()) {
      leaving.add(node.machine().name());
      leave(node);
    }
  }

  @Override
  public Duration patience() {
    return Duration.ofSeconds(60);
  }

  private void publish(SimulatedNode node, View view) {
    if (view.number() > newestView) {
      newestView = view.number();
      if (view.number() > 1 && view.groups().stream().anyMatch(it -> it.since() == view.number())) {
        simulation.count("views that changed a group");
      }
    }
    node.publish(view);
    if (leaving.contains(node.machine().name())) {
      leave(node);
    }
  }

  private void leave(SimulatedNode node) {
    node.part(Membership.class)
        .leave()
        .thenRun(() -> simulation.after(Duration.ZERO, () -> retire(node.machine())));
  }

  private void retire(Machine machine) {
    if (leaving.remove(machine.name())) {
      machine.retire();
    }
  }

  /** As a process supervisor would, when a node stops because it was removed. */
  private void restart(SimulatedNode node) {
    simulation.after(
        Duration.ofMillis(100),
        () -> {
          if (node.isRunning()) {
            node.machine().kill();
            node.machine().start();
          }
        });
  }
}
