package dev.troupe.state.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.view.View;
import java.util.function.Predicate;

/** Whoever gives simulated nodes their views: membership, or a stand-in for it. */
public interface Seats {
  /** A node has installed its shared state. */
  default void onBoot(SimulatedNode node) {}

  /** A node has stopped. */
  default void onCrash(SimulatedNode node) {}

  /** Has a node leave, or destroys it if it may lose its disk, or does nothing. */
  default void drain(SimulatedNode node, Predicate<Machine> mayLoseDisk) {}

  /** Whether a node has learnt that it is no member any more, and only hands over. */
  default boolean knowsItIsRemoved(SimulatedNode node) {
    return false;
  }

  /** The newest view. */
  View view();

  /** Whether every machine runs with the newest view, and no seat has to move. */
  boolean isSteady();
}
