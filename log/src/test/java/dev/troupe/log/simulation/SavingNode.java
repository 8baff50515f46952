package dev.troupe.log.simulation;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.simulation.node.WholeNode;

/** Gives a simulated whole node its logs. */
public final class SavingNode {
  static final LogSettings SETTINGS = new LogSettings(Group.HOMES, Long.MAX_VALUE, "simulated");

  private SavingNode() {}

  /** Call it as the node boots. It is attached to the node too. */
  public static LogService install(Simulation simulation, WholeNode whole) {
    return install(simulation, whole, SETTINGS);
  }

  /** The same, with other settings. */
  public static LogService install(Simulation simulation, WholeNode whole, LogSettings settings) {
    SimulatedNode node = whole.simulated();
    var processes = node.part(SimulatedProcesses.class);
    var service =
        new LogService(
            node,
            LogDisk.of(node.machine()),
            node.disk(),
            settings,
            processes.remote().codec(),
            processes.engine(),
            whole.resources(),
            () -> node.part(Membership.class),
            () -> simulation.now() / 1_000_000);
    whole.settlesWith(service::settledView);
    return node.attach(service);
  }
}
