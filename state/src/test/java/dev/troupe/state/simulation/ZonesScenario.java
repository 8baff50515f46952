package dev.troupe.state.simulation;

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
import dev.troupe.state.service.StateService;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The loads and checks of {@link StateScenario} on real membership, with a whole zone cut off for
 * so long that its nodes are removed. They go on acknowledging writes. A node that exits for having
 * been removed is never started again, as under an orchestrator that discards its disk, and a new
 * machine joins instead.
 */
public final class ZonesScenario implements Scenario {
  /** Three in each zone, so that one zone can acknowledge a write. */
  private static final int MACHINES = 9;

  private static final Duration REPAIR_AFTER = Duration.ofSeconds(5);
  private static final Duration LONGEST_CUT = Duration.ofSeconds(60);

  final MembershipScenario membership;
  private final Simulation simulation;
  private final AgreedSeats seats;
  private final StateScenario state;
  private final List<Scenario> layers;
  private boolean healed;

  /** A scenario for one simulation. */
  public ZonesScenario(Simulation simulation) {
    this.simulation = simulation;
    var setup =
        new MembershipScenario.Setup(StateCluster.SHARDS, REPAIR_AFTER, Duration.ofMillis(1), true);
    membership = new MembershipScenario(simulation, setup, new SharedState());
    seats = new AgreedSeats(simulation, membership.history());
    state = new StateScenario(simulation, Group.HOMES, seats);
    layers = List.of(state, membership);
  }

  @Override
  public void boot(SimulatedNode node) {
    layers.forEach(layer -> layer.boot(node));
  }

  @Override
  public void onCrash(SimulatedNode node) {
    layers.forEach(layer -> layer.onCrash(node));
  }

  /**
   * Worse faults would seldom leave a leader and settled groups for long enough to remove a zone.
   */
  @Override
  public Set<Fault> faults() {
    return EnumSet.of(Fault.RESET, Fault.CLOCK_DRIFT);
  }

  @Override
  public void startLoad() {
    state.startLoad();
    while (simulation.machines().size() < MACHINES) {
      simulation.join();
    }
    simulation.after(Duration.ofSeconds(20), this::cutOffAZone);
  }

  private void cutOffAZone() {
    if (healed) {
      return;
    }
    String name = simulation.pick(simulation.machines()).zone();
    List<Machine> zone =
        simulation.machines().stream().filter(machine -> machine.zone().equals(name)).toList();
    simulation.count("zones cut off");
    healOnceRemoved(zone, state.lastingFaults.split(zone), LONGEST_CUT.toSeconds());
  }

  private void healOnceRemoved(List<Machine> zone, Damage cut, long secondsLeft) {
    boolean isRemoved =
        zone.stream().noneMatch(it -> seats.view().members().containsKey(it.name()));
    if (isRemoved || secondsLeft == 0) {
      simulation.count(isRemoved ? "zones removed" : "zones that were not removed in time");
      var more = Duration.ofMillis(simulation.random().nextInt(8_000));
      simulation.after(more, cut::heal);
      if (simulation.random().nextInt(3) == 0) {
        zone.forEach(this::restartSoon);
      }
      simulation.after(more.plusSeconds(simulation.random().nextInt(1, 30)), this::cutOffAZone);
    } else {
      simulation.after(Duration.ofSeconds(1), () -> healOnceRemoved(zone, cut, secondsLeft - 1));
    }
  }

  /**
   * On its old disk: before the heal, in the middle of its handover, or not at all if it has gone.
   */
  private void restartSoon(Machine machine) {
    simulation.after(
        Duration.ofMillis(simulation.random().nextInt(10_000)),
        () -> {
          if (machine.isRunning() && !healed) {
            simulation.count("restarts in a zone that was cut off");
            machine.crash();
            machine.start();
          }
        });
  }

  @Override
  public void checkSafety() {
    layers.forEach(Scenario::checkSafety);
  }

  @Override
  public void onHealed() {
    healed = true;
    layers.forEach(Scenario::onHealed);
  }

  @Override
  public void checkProgress() {
    layers.reversed().forEach(Scenario::checkProgress);
  }

  @Override
  public Duration patience() {
    return membership.patience();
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
    public boolean restartsRemoved() {
      return false;
    }
  }
}
