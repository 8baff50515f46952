package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.state.State;
import dev.troupe.state.StateMetrics;
import dev.troupe.state.service.StateService;

/** Shared state on simulated nodes, with no load of its own. */
class StateCluster implements Scenario {
  static final int SHARDS = 8;

  final Simulation simulation;
  final Seats seats;
  final NoteLogs notes = new NoteLogs();
  private final int copies;

  /** Writes are acknowledged once they are on {@code copies} disks. */
  public StateCluster(Simulation simulation, int copies) {
    this(simulation, copies, new Seating(simulation, SHARDS));
  }

  StateCluster(Simulation simulation, int copies, Seats seats) {
    this.simulation = simulation;
    this.copies = copies;
    this.seats = seats;
  }

  /** The state as a node sees it. */
  public static State state(SimulatedNode node) {
    return node.part(StateService.class).state();
  }

  @Override
  public void boot(SimulatedNode node) {
    var processes = node.attach(new StandIns(node.id()));
    var storage = SimulatedStorage.of(node.machine());
    node.attach(new StateService(node, storage, copies, codecForValues(), processes))
        .keepNotesIn(notes::of);
    seats.onBoot(node);
  }

  /** The codec with which a node that is starting reads and writes the application's values. */
  Codec codecForValues() {
    return simulation.codec();
  }

  @Override
  public void onCrash(SimulatedNode node) {
    seats.onCrash(node);
  }

  /** Demands that every fact is at home, and every home answers. */
  @Override
  public void checkProgress() {
    check(seats.isSteady(), "seats have yet to settle in %s", seats.view());
    for (SimulatedNode node : simulation.nodes()) {
      StateMetrics metrics = state(node).metrics();
      check(isAtRest(metrics), "%s is not at rest: %s", node, metrics);
    }
  }

  boolean isAtRest(StateMetrics metrics) {
    return metrics.diskHealthy()
        && metrics.shardsCatchingUp() == 0
        && metrics.shardsToHandOver() == 0
        && (metrics.shardsShortOfCopies() == 0 || simulation.machines().size() < Group.HOMES);
  }
}
