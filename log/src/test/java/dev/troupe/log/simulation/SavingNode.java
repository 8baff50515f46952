package dev.troupe.log.simulation;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.protocol.Hosts;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.simulation.node.WholeNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Gives a simulated whole node its logs. */
public final class SavingNode {
  static final LogSettings SETTINGS = new LogSettings(Group.HOMES, Long.MAX_VALUE, "simulated");

  private SavingNode() {}

  /** In half of the simulations, sweeps come every few seconds. */
  static LogSettings anySettings(Simulation simulation) {
    var period = Duration.ofSeconds(simulation.pick(List.of(2, 8, 3600, 3600)));
    return new LogSettings(Group.HOMES, Long.MAX_VALUE, SETTINGS.cluster(), period);
  }

  /** Call it as the node boots. It is attached to the node too. */
  public static LogService install(Simulation simulation, WholeNode whole) {
    return install(simulation, whole, SETTINGS);
  }

  /** The same, with other settings. */
  public static LogService install(Simulation simulation, WholeNode whole, LogSettings settings) {
    return install(simulation, whole, settings, Duration.ZERO);
  }

  /** The same, with a time of day that is so far ahead. */
  public static LogService install(
      Simulation simulation, WholeNode whole, LogSettings settings, Duration clockError) {
    return install(simulation, whole, settings, () -> clockError);
  }

  /** The same, with a clock that can be set. */
  public static LogService install(
      Simulation simulation, WholeNode whole, LogSettings settings, Supplier<Duration> clockError) {
    return install(simulation, whole, settings, clockError, whole.simulated());
  }

  /** The same, on the given hosts. */
  static LogService install(
      Simulation simulation,
      WholeNode whole,
      LogSettings settings,
      Supplier<Duration> clockError,
      Hosts hosts) {
    SimulatedNode node = whole.simulated();
    var processes = node.part(SimulatedProcesses.class);
    var service =
        new LogService(
            hosts,
            LogDisk.of(node.machine()),
            node.disk(),
            settings,
            processes.remote().codec(),
            processes.engine(),
            whole.resources(),
            () -> node.part(Membership.class),
            () -> simulation.now() / 1_000_000 + clockError.get().toMillis());
    whole.keepNotesIn(service::notesOf);
    whole.settlesWith(service::settledView);
    return node.attach(service);
  }

  /** Does what an operator would who finds a loss of logs on record. */
  public static void acceptAnyLoss(Simulation simulation) {
    for (SimulatedNode node : simulation.nodes()) {
      node.view()
          .filter(view -> !view.logs().unaccepted().isEmpty())
          .ifPresent(view -> node.part(Membership.class).acceptLoss(view.number()));
    }
  }
}
