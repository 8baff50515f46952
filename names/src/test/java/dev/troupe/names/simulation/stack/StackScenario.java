package dev.troupe.names.simulation.stack;

import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.MembershipScenario;
import dev.troupe.cluster.simulation.membership.Tenants;
import dev.troupe.cluster.view.Group;
import dev.troupe.names.runtime.StateLedger;
import dev.troupe.names.simulation.NamesLoad;
import dev.troupe.state.service.StateService;
import dev.troupe.state.simulation.AgreedSeats;
import dev.troupe.state.simulation.StateScenario;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The loads and checks of the three protocols at once, with no stand-in between them: state and
 * names get their views from membership, seats move only when both have settled, and the ids of
 * kept processes are in shared state.
 */
public final class StackScenario implements Scenario {
  private static final int SHARDS = 8;

  private final Simulation simulation;
  private final MembershipScenario membership;
  private final AgreedSeats seats;
  private final StateScenario state;
  private final List<Scenario> layers;
  private final Set<Machine> askedToGo = new HashSet<>();

  /** A scenario for one simulation. */
  public StackScenario(Simulation simulation) {
    this(simulation, List.of());
  }

  /** The same, with more load on top. */
  public StackScenario(Simulation simulation, List<Scenario> more) {
    this.simulation = simulation;
    var repairAfter = Duration.ofSeconds(simulation.pick(List.of(5, 10, 20, 60)));
    var setup = new MembershipScenario.Setup(SHARDS, repairAfter, Duration.ofMillis(1), true);
    membership = new MembershipScenario(simulation, setup, new UpperLayers());
    seats = new AgreedSeats(simulation, membership.history());
    state = new StateScenario(simulation, Group.HOMES, seats);
    var names =
        new NamesLoad(
            simulation,
            node -> new StateLedger(node.part(StateService.class).ownState(), () -> SHARDS));
    layers = Stream.concat(Stream.of(state, names, membership), more.stream()).toList();
  }

  @Override
  public void boot(SimulatedNode node) {
    layers.forEach(layer -> layer.boot(node));
  }

  @Override
  public void onCrash(SimulatedNode node) {
    layers.forEach(layer -> layer.onCrash(node));
  }

  @Override
  public void startLoad() {
    layers.forEach(Scenario::startLoad);
  }

  @Override
  public void checkSafety() {
    layers.forEach(Scenario::checkSafety);
  }

  @Override
  public void onHealed() {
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

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return membership.mayLoseDisk(machine);
  }

  /** Three nodes must stay, or no write would be acknowledged. */
  @Override
  public void drain(SimulatedNode node) {
    if (simulation.machines().stream().filter(m -> !askedToGo.contains(m)).count() > Group.HOMES) {
      askedToGo.add(node.machine());
      membership.drain(node);
    }
  }

  private final class UpperLayers implements Tenants {
    @Override
    public long leasesSettledView(SimulatedNode node) {
      return NamesLoad.protocolOf(node).replica.settledView();
    }

    @Override
    public long settledView(SimulatedNode node) {
      return Math.min(
          node.part(StateService.class).settledView(),
          NamesLoad.protocolOf(node).replica.settledView());
    }

    @Override
    public Handover handover(SimulatedNode node) {
      return seats.handover(node);
    }

    @Override
    public boolean mayLoseDisk(Machine machine) {
      return state.mayLoseDisk(machine);
    }
  }
}
