package dev.troupe.cluster.simulation.membership;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import java.time.Duration;

/**
 * Confirms the replacements that still ask for it, well after the faults have ended. Only a node on
 * a new machine or a new disk is helped: any other must come back by itself.
 */
public final class Operator {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(15);

  private final Simulation simulation;
  private final Runnable onConfirming;

  private Operator(Simulation simulation, Runnable onConfirming) {
    this.simulation = simulation;
    this.onConfirming = onConfirming;
  }

  /** Call this once no machine that was replaced is running. */
  public static void begin(Simulation simulation, Runnable onConfirming) {
    simulation.after(BETWEEN_LOOKS, new Operator(simulation, onConfirming)::look);
  }

  private void look() {
    for (SimulatedNode node : simulation.nodes()) {
      Membership membership = node.part(Membership.class);
      if (node.machine().hasNewHardware()
          && membership.status().waitingFor().orElse("").contains("troupe confirm")) {
        simulation.count("replacements confirmed by an operator");
        onConfirming.run();
        membership.confirm();
      }
    }
    simulation.after(BETWEEN_LOOKS, this::look);
  }
}
