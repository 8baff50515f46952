package dev.troupe.cluster.simulation.membership;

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

  /** Whether they too can bear the loss of this disk. If so, it is lost. */
  default boolean mayLoseDisk(Machine machine) {
    return true;
  }
}
