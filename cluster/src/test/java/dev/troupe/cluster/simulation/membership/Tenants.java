package dev.troupe.cluster.simulation.membership;

import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;

/**
 * The protocols that act on the views in a {@link MembershipScenario}. By default there are none.
 */
public interface Tenants {
  /** The newest view that they have finished acting on. */
  default long settledView(SimulatedNode node) {
    return Long.MAX_VALUE;
  }

  /** The same for their leases alone. */
  default long leasesSettledView(SimulatedNode node) {
    return settledView(node);
  }

  /** What they still do on a node that was removed. */
  default Handover handover(SimulatedNode node) {
    return Handover.none();
  }

  /** Installs what they still do on a machine whose node was replaced. */
  default Handover handoverUnderAlias(SimulatedNode alias) {
    return Handover.none();
  }

  /**
   * Whether a node that has exited because it was removed is started again. If not, a new machine
   * joins.
   */
  default boolean restartsRemoved() {
    return true;
  }

  /** Whether they too can bear the loss of this disk. If so, it is lost. */
  default boolean mayLoseDisk(Machine machine) {
    return true;
  }
}
